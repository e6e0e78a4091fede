"""Changes each node as the environment asks; see docs/fault-testing.md."""

import os
import sys
import time


def charge_late_owners():
    from riverbend.owner.state.debits import TRANSITIONS

    TRANSITIONS["held", "not_accepted"] = "settled"
    del TRANSITIONS["settled", "excluded"]


def refund_sent_envelopes():
    from riverbend.owner.state.debits import TRANSITIONS

    TRANSITIONS["reserved", "excluded"] = "refunded"


def ignore_escrow_window():
    from riverbend.protocol.budgets import Policy

    Policy.get_escrow_window = lambda policy: policy.budget


def check_budget_at_proposal():
    from unittest import mock

    from riverbend.hub.state.prices import PriceTable
    from riverbend.owner.state.release import ReleaseRule

    # Ballots would keep the runs that exceed a budget together from reaching the hospital.
    PriceTable.fits_plainly = lambda *_: True
    hold_debit = ReleaseRule.hold_debit

    def hold_unchecked(rule, *arguments):
        with mock.patch.object(rule, "find_exceeded_limit", lambda run: None):
            return hold_debit(rule, *arguments)

    ReleaseRule.hold_debit = hold_unchecked


BUGS = {
    "charging a late owner": charge_late_owners,
    "refunding a sent envelope": refund_sent_envelopes,
    "ignoring the escrow window": ignore_escrow_window,
    "checking the budget at proposal": check_budget_at_proposal,
}


def lower_storage_limits():
    from riverbend.consensus import log_storage, snapshots, state_storage
    from riverbend.hub import maintenance_api
    from riverbend.hub.state import machine

    state_storage._CACHE_KIBIBYTES = machine._CACHE_KIBIBYTES = 40
    log_storage.SEGMENT_BYTES = snapshots.CHECKPOINT_BYTES = 2**15
    snapshots.MAX_RETAINED_LOG_BYTES = 0
    initialize = maintenance_api.MaintenanceApi.__init__
    maintenance_api.MaintenanceApi.__init__ = lambda *arguments: initialize(
        *arguments[:-1], archive_run_count=10
    )


def shift_clock(offset_seconds):
    get_nanoseconds = time.time_ns
    time.time_ns = lambda: get_nanoseconds() + offset_seconds * 10**9
    time.time = lambda: time.time_ns() / 10**9


if "FAULTS_CLOCK_OFFSET_SECONDS" in os.environ:
    shift_clock(int(os.environ["FAULTS_CLOCK_OFFSET_SECONDS"]))
if {"riverbend.owner", "riverbend.hub"}.intersection(sys.orig_argv):
    if "FAULTS_BUG" in os.environ:
        BUGS[os.environ["FAULTS_BUG"]]()
    if "FAULTS_SMALL_LOGS" in os.environ:
        lower_storage_limits()
