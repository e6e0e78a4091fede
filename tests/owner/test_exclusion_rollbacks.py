"""A list of excluded patients after a return to machine images, which looks like a power loss."""

import pytest

from riverbend.owner.state import commands
from riverbend.protocol.exclusion_calls import KEY_BYTES, TOKEN_BYTES, AddExclusionPart
from tests.owner.state_harness import DATASET, OwnerHarness


def exclude_patient(owner, number):
    call = AddExclusionPart(DATASET, bytes(KEY_BYTES), number.to_bytes(TOKEN_BYTES))
    owner.apply_command(commands.ChangeExclusions(call))


@pytest.mark.parametrize(
    "has_later_record",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="no record shows it"))],
)
def test_a_list_that_has_lost_a_patient_is_incomplete(has_later_record):
    owner = OwnerHarness()
    exclude_patient(owner, 1)
    image = owner.copy()
    exclude_patient(owner, 2)
    if has_later_record:
        owner.integrate()
    image.state.begin_epoch(is_history_lost=False)
    assert not image.state.exclusions.find_index(DATASET).may_be_incomplete
    ledger = image.state.ledger
    records = owner.state.ledger.list_records(ledger.position, 2**62, 2**62)
    image.apply_command(commands.AdoptRecords(ledger.record_hash, records))
    assert image.state.exclusions.find_index(DATASET).may_be_incomplete
