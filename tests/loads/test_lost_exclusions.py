"""Exclusions whose records the hospital and the hub have both lost."""

import asyncio
import contextlib

import pytest

from riverbend.importing.importer import import_files
from riverbend.importing.patient_lists import parse_patient_list
from riverbend.protocol.owner_calls import StartChange
from riverbend.system.errors import InvalidRequestError, UnavailableError
from riverbend.views.results import Caveats
from tests.console.studies import approve_study, erase_hub, restore_hospital_afterward
from tests.deploy.waiting import wait_until
from tests.loads.clinic import DATASET, OPERATOR, load_clinic_schema, write_patients

DATA_OWNER = "hospital-01-owner-1"


def list_problems(cluster):
    nodes = cluster.get_status(cluster.get_node_names("hospital-01"))
    return [" ".join(node.problems) for node in nodes]


@contextlib.contextmanager
def lose_both_copies_afterward(cluster, backup_directory):
    with restore_hospital_afterward(cluster, backup_directory, waits_until_ready=False):
        yield
        cluster.stop(*cluster.get_node_names("hospital-01"))
        erase_hub(cluster)
    wait_until(lambda: "confirm-budget" in read_group_status(cluster))


def read_group_status(cluster):
    with cluster.connect(OPERATOR) as operator:
        return str(operator.get_group_status())


def call_before_change(operator, change_number, function):
    """Call function once, before the operator starts its change with the 1-based change_number."""
    call_hospital, change_count = operator.asynchronous.call_hospital, 0

    async def delay_change(call, *arguments, **options):
        nonlocal change_count
        change_count += isinstance(call, StartChange)
        if isinstance(call, StartChange) and change_count == change_number:
            await asyncio.to_thread(function)
        return await call_hospital(call, *arguments, **options)

    operator.asynchronous.call_hospital = delay_change


def test_runs_are_declined_until_the_complete_list_is_given(clinic, tmp_path):
    cluster = clinic.cluster
    clinic.import_rows(write_patients(tmp_path, range(5)))
    (path := tmp_path / "opt-outs.txt").write_text("1\n")
    clinic.run_command("exclude-patients", path)
    assert clinic.count_visits() == 4
    with lose_both_copies_afterward(cluster, tmp_path):
        path.write_text("1\n2\n")
        clinic.run_command("exclude-patients", path)
    remedy = "exclude-patients FILE --complete-list"
    wait_until(lambda: all(remedy in problems for problems in list_problems(cluster)))
    with cluster.connect(OPERATOR) as operator, cluster.connect(DATA_OWNER) as data_owner:
        operator.add_data_owner(cluster.directory / "keys" / f"{DATA_OWNER}.pem")
        budget = data_owner.confirm_budget(DATASET, 500)
        approve_study(cluster, clinic.request)
        result = clinic.execute_run()
        assert result.excluded == {"hospital-01": "needs_exclusion_list"}
        assert remedy in Caveats(1, result.excluded).list_exclusions()[0]
        assert data_owner.get_budget(DATASET).remaining == budget.remaining
    clinic.run_command("exclude-patients", path, "--complete-list")
    cluster.wait_until_ready()
    assert clinic.count_visits() == 3


@pytest.mark.parametrize("is_full_import", [False, True])
def test_command_fails_if_its_first_publication_is_lost(clinic, tmp_path, is_full_import):
    clinic.import_rows(export := write_patients(tmp_path, range(5)))
    identifiers, capacity = range(4, 30_004), 50_000
    with clinic.cluster.connect(OPERATOR) as operator, contextlib.ExitStack() as loss:

        def exclude_patients():
            if not is_full_import:
                return operator.exclude_patients(DATASET, identifiers, capacity=capacity)
            options = {
                "exclusion_list": operator.get_exclusion_list(DATASET, identifiers, capacity)
            }
            report = import_files([export], load_clinic_schema(), tmp_path, **options)
            snapshot_id = operator.upload_snapshot(tmp_path / report.snapshot_id)
            return operator.publish_dataset(DATASET, snapshot_id, allow_shrink=True, **options)

        loss.enter_context(lose_both_copies_afterward(clinic.cluster, tmp_path))
        call_before_change(operator, 2, loss.close)
        with pytest.raises(UnavailableError, match=r"lacks 5,000 patients.*--complete-list"):
            exclude_patients()
        exclude_patients()
        assert operator.get_exclusion_list(DATASET).fingerprints == parse_patient_list(identifiers)


def test_complete_list_ends_no_refusal_if_its_stored_part_is_lost(clinic, tmp_path):
    clinic.import_rows(write_patients(tmp_path, range(5)))
    with clinic.cluster.connect(OPERATOR) as operator, contextlib.ExitStack() as loss:
        operator.exclude_patients(DATASET, [1])
        loss.enter_context(lose_both_copies_afterward(clinic.cluster, tmp_path))
        operator.exclude_patients(DATASET, [2])
        call_before_change(operator, 1, loss.close)
        with pytest.raises(UnavailableError, match="lacks 1 patient;"):
            operator.exclude_patients(DATASET, [1, 2], is_complete=True)
        with pytest.raises(InvalidRequestError, match="--complete-list"):
            operator.get_exclusion_list(DATASET)
