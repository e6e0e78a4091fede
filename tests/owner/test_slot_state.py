"""Slots in the replicated state."""

from riverbend.owner.state.commands import OpenYear, RaiseSlot
from riverbend.protocol.encoding import encode
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import DATASET, UNIT, OwnerHarness


def test_slot_only_rises_survives_a_restart_and_ends_with_its_year():
    owner = OwnerHarness.create_empty()
    owner.start_session()
    state = owner.state
    state.apply(1, encode(OpenYear(0, 2030)))
    position = state.ledger.position
    for microseconds in (8000, 4000):
        state.apply(2, encode(RaiseSlot(0, "h/visits", b"code", microseconds)))
    state = owner.copy().state
    assert state.ledger.position == position
    assert state.slots.get_slot(2030, "h/visits", b"code") == (0.008, 2)
    assert state.slots.get_slot(2030, "h/visits", b"other") == (0, 0)
    assert state.slots.get_slot(2031, "h/visits", b"code") == (0, 0)


def test_restored_hospital_recovers_the_timing_evidence_that_its_backup_lacks():
    harness = RestoreHarness()
    backup, year = harness.owner.copy(), harness.owner.state.budgets.year
    harness.owner.apply(RaiseSlot, DATASET, b"evidence/long/", 10**11)
    expected_slot = harness.owner.state.slots.get_slot(year, DATASET, b"evidence/long/")
    harness.release_partial("run", UNIT)
    harness.restore_hospital(backup)
    harness.run_session()
    assert harness.owner.state.slots.get_slot(year, DATASET, b"evidence/long/") == expected_slot
