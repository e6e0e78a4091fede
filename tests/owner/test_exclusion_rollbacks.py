"""A list of excluded patients after a return to machine images, which looks like a power loss."""

import pytest

from riverbend.owner.state import commands
from riverbend.protocol.exclusion_calls import (
    KEY_BYTES,
    TOKEN_BYTES,
    AddExclusionPart,
    ConfirmExclusions,
)
from tests.owner.state_harness import DATASET, OwnerHarness


def exclude_patient(owner, number, is_complete=False):
    call = AddExclusionPart(DATASET, bytes(KEY_BYTES), number.to_bytes(TOKEN_BYTES))
    owner.apply_command(commands.ChangeExclusions(0, call))
    owner.apply_command(commands.ChangeExclusions(0, ConfirmExclusions(DATASET, [], is_complete)))


@pytest.mark.parametrize("is_list_in_image", [True, False])
def test_a_list_that_has_lost_a_patient_is_incomplete(is_list_in_image):
    owner = OwnerHarness()
    if is_list_in_image:
        exclude_patient(owner, 1)
    image = owner.copy()
    exclude_patient(owner, 2)
    image.state.begin_epoch(is_history_lost=False)
    index = image.state.exclusions.find_index(DATASET)
    assert not (index and index.may_be_incomplete)
    ledger = image.state.ledger
    records = owner.state.ledger.list_records(ledger.position, 2**62, 2**62)
    image.apply_command(commands.AdoptRecords(ledger.record_hash, records))
    exclusions = image.state.exclusions
    assert exclusions.find_index(DATASET).may_be_incomplete
    assert exclusions.list_datasets() == [DATASET]
    image.state.ledger.set_copy_state("confirmed")
    exclude_patient(image, 3)
    assert exclusions.find_index(DATASET).may_be_incomplete
    exclude_patient(image, 2, is_complete=True)
    assert not exclusions.find_index(DATASET).may_be_incomplete
