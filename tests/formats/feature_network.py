"""Fills a network with every kind of stored state that the fixture's basic study leaves out.

hospital-01 has imports, zCDP and pacing. hospital-02 has the basic accountant, and misses runs.
hospital-03 is restored, loses records together with the hub, overruns its padding, and is removed.
"""

import contextlib
import shutil
import tempfile
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from riverbend import ConflictError
from riverbend.audit.export import export_ledger, export_result
from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.authority import CertificateAuthority
from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.importing.importer import import_files
from riverbend.model.schema import load_schema
from riverbend.protocol.schema import load_default_schema
from riverbend.system.configuration import HUB_GROUP, NotificationConfig, SmtpConfig, split_address
from tests.deploy.waiting import wait_until
from tests.formats import stored_login

HOSPITALS = ["hospital-01", "hospital-02", "hospital-03"]
DATASETS = [f"{name}/visits" for name in HOSPITALS]
OMOP_DATASET = "hospital-01/omop"
RUN_GROUP = "runs-1"
BACKUP_NODES = ("hub-3", "runs-1-3", "hospital-01-3")
REVOKED_RESEARCHER = "researcher-0002"
STUDY = "Stored study"
BUDGET = 10**7
DEADLINE_SECONDS = 600
SETTINGS = ClusterSettings(
    hospital_count=3, researcher_count=2, budget=BUDGET, row_counts=[500] * 3, run_group_count=1
)
REQUEST = {
    "purpose": "A stored request that later releases must still read",
    "datasets": DATASETS[:2],
    # Large enough that a count has no noise, except with negligible probability.
    "epsilon": 200,
    "max_runs": 100,
    "max_rows_per_patient": 4,
    "sql": "SELECT sex, COUNT(*) AS visit_count FROM visits WHERE age >= $min_age GROUP BY sex",
    "parameters": {"min_age": {"type": "int", "min": 0, "max": 110, "step": 5}},
}
# Of hospital-01: two visits for each patient, of which those in the increment are at age 100.
PATIENT_COUNT, EXCLUDED_PATIENTS, UPSERTED_VISITS = 2000, [7, 8], [1, 2, 3]
# Makes each scan overrun its padding while marker_path exists.
SLOW_SCAN_PATCH = """
import os, sys, time

if "riverbend.owner.compute.worker" in sys.orig_argv:
    from riverbend.engine.operators.aggregation import Aggregation

    def add_block_slowly(self, block, add_block=Aggregation.add_block):
        end_time = time.process_time() + 0.5 * os.path.exists({marker_path!r})
        while time.process_time() < end_time:
            pass
        add_block(self, block)

    Aggregation.add_block = add_block_slowly
"""


def build_notification_config():
    """Return settings with unused loopback addresses. No message is due while the fixture runs."""
    webhook_address, smtp_address = choose_addresses(2)
    host, port = split_address(smtp_address)
    smtp = SmtpConfig(host=host, port=port, security="none", sender="riverbend@example.org")
    return NotificationConfig(smtp=smtp, webhook_origins=(f"http://{webhook_address}",))


def build_config_editor():
    notifications = build_notification_config()

    def edit_config(config):
        if config.group != HUB_GROUP:
            return config
        return replace(config, notifications=notifications, archive_run_count=4)

    return edit_config


def import_visits(operator, directory, visit_ids, age=40, is_increment=False):
    """Import two visits for each patient. Visit 0 has an outlier in total_cost."""
    lines = [",".join(column.name for column in load_default_schema().columns)]
    for number in visit_ids:
        cost = 50 if number else 9_000_000
        fields = f"2024-01-{number % 28 + 1:02},outpatient,0,{age},{'FM'[number // 2 % 2]},E11.9"
        lines.append(f"{number // 2},{number},{fields},,,,{cost + number % 97},home")
    (path := Path(directory, "visits.csv")).write_text("\n".join(lines) + "\n")
    exclusion_list = operator.get_exclusion_list(DATASETS[0])
    report = import_files(
        [path],
        load_default_schema(),
        directory,
        threshold_secret=operator.get_threshold_secret(DATASETS[0]),
        exclusion_list=exclusion_list,
        is_increment=is_increment,
    )
    if is_increment:
        increment = Path(directory, report.snapshot_id)
        operator.upsert_rows(DATASETS[0], increment, data_through="2024-02-01")
    else:
        operator.upload_snapshot(Path(directory, report.snapshot_id))
        options = {"data_through": "2024-01-31", "exclusion_list": exclusion_list}
        operator.publish_dataset(DATASETS[0], report.snapshot_id, **options)


class FeatureRecorder:
    """Each step uses the public client. ids names the requests and runs that the tests read."""

    def __init__(self, cluster, work_directory):
        self.cluster, self.work_directory = cluster, work_directory
        self.ids = {"requests": {}, "runs": {}}

    def call_as(self, user, method, *arguments, **options):
        with self.cluster.connect(user) as client:
            return getattr(client, method)(*arguments, **options)

    def call_data_owner(self, dataset, method, *arguments, **options):
        return self.call_as(f"{dataset.partition('/')[0]}-owner-1", method, *arguments, **options)

    def submit_request(self, title, approval_count=None, **fields):
        source = {key: value for key, value in (REQUEST | fields).items() if value is not None}
        request = self.call_as("rika", "submit_request", source | {"title": title})
        self.ids["requests"][title] = request.id
        for dataset in request.datasets[:approval_count]:
            self.call_data_owner(dataset, "approve_request", request.id)
        return request.id

    def submit_run(self, name, title, parameters=None, user="rika", **options):
        options = {"deadline_seconds": DEADLINE_SECONDS} | options
        parameters = {"min_age": 0} if parameters is None else parameters
        run = self.call_as(user, "submit_run", self.ids["requests"][title], parameters, **options)
        self.ids["runs"][name] = run.id
        return run.id

    def execute_run(self, name, title, parameters=None, user="rika", **options):
        run_id = self.submit_run(name, title, parameters, user, **options)
        return self.call_as(user, "wait_for_result", run_id)

    def wait_until_settled(self, datasets):
        def is_settled():
            return not any(self.call_data_owner(name, "get_budget", name).held for name in datasets)

        wait_until(is_settled)

    def create_backups(self, names, directory):
        directory.mkdir(exist_ok=True)
        for name in names:
            create_backup(self.cluster.load_node_config(name), directory / f"{name}.tar")

    def reboot_nodes(self, names, restored_names=()):
        self.cluster.stop(*names, force=True)
        for name in names:
            config = self.cluster.load_node_config(name)
            shutil.rmtree(config.witness_directory)
            if name in restored_names:
                shutil.rmtree(restore_backup(config, self.work_directory / f"{name}.tar")[1])
        for name in names:
            self.cluster.start(name)

    def record_restores(self):
        dataset, names = DATASETS[2], self.cluster.get_node_names(HOSPITALS[2])
        request_id = self.submit_request("restored", datasets=[dataset])
        self.create_backups(names, self.work_directory)
        self.execute_run("before a restore", "restored")
        self.wait_until_settled([dataset])
        self.reboot_nodes(names, names)
        self.cluster.wait_until_ready(names)
        marker_path = self.work_directory / "slow-scans"
        patch = SLOW_SCAN_PATCH.format(marker_path=str(marker_path))
        (self.work_directory / "sitecustomize.py").write_text(patch)
        with mock.patch.dict(self.cluster.environment, PYTHONPATH=str(self.work_directory)):
            self.reboot_nodes([*self.cluster.get_node_names("governance"), *names], names)
        declined = self.execute_run("after a double loss", "restored")
        assert declined.excluded == {HOSPITALS[2]: "budget_unconfirmed"}
        certificate_path = self.cluster.directory / "keys" / f"{HOSPITALS[2]}-owner-1.pem"
        self.call_as(f"{HOSPITALS[2]}-operator", "add_data_owner", certificate_path)
        self.call_data_owner(dataset, "confirm_budget", dataset, BUDGET // 2)
        self.call_data_owner(dataset, "approve_request", request_id)
        assert self.execute_run("after a confirmation", "restored").state == "complete"
        marker_path.touch()
        assert self.execute_run("overrun", "restored").state == "complete"
        self.wait_until_settled([dataset])
        self.cluster.wait_until_ready()

    def record_loads(self):
        with self.cluster.connect("hospital-01-operator") as operator:
            import_visits(operator, self.work_directory, range(2 * PATIENT_COUNT))
            import_visits(operator, self.work_directory, UPSERTED_VISITS, 100, is_increment=True)
            operator.exclude_patients(DATASETS[0], EXCLUDED_PATIENTS)
            snapshot_id = create_synthetic_snapshot(
                load_schema("omop"), 500, 0, self.work_directory
            )
            operator.upload_snapshot(self.work_directory / snapshot_id)
            operator.publish_dataset(OMOP_DATASET, snapshot_id)
        self.call_data_owner(OMOP_DATASET, "set_policy", OMOP_DATASET, budget=BUDGET)

    def record_decisions(self):
        origin = self.cluster.load_node_config("hub-1").notifications.webhook_origins[0]
        for user in ("rika", "hospital-01-owner-1"):
            self.call_as(user, "add_notification", webhook=f"{origin}/{user}", digest="weekly")
        study = {"study": STUDY, "ethics_reference": "2027-031", "expires_on": "2099-12-31"}
        self.submit_request("counts", collaborators=["researcher-0001"], **study)
        request_id = self.submit_request("pending", 1, **study)
        with contextlib.suppress(ConflictError):
            self.submit_run("refused", "pending")
        self.call_data_owner(DATASETS[1], "add_comment", request_id, "Why 100 runs?")
        self.call_as("rika", "add_comment", request_id, "One for each age.")
        request_id = self.submit_request("rejected", 0, **study)
        self.call_data_owner(DATASETS[0], "reject_request", request_id, "Too broad")
        self.call_as("rika", "withdraw_request", self.submit_request("withdrawn", 1))
        request_id = self.submit_request("revoked")
        self.call_data_owner(DATASETS[1], "revoke_request", request_id, "The study has ended")
        self.execute_run("incomplete", "revoked")

    def record_reuse(self):
        self.submit_request("library", collaborators="all", shared=True)
        self.execute_run("paid", "library", epsilon=1)
        assert set(self.execute_run("reused", "library", epsilon=1).charges.values()) == {0}
        self.execute_run("uneven", "counts", epsilon=1, owner_epsilons={HOSPITALS[1]: 2})
        policy = {"named_caps": {"researcher-0001": 50_000}, "library_cap": 100_000}
        self.call_data_owner(DATASETS[0], "set_policy", DATASETS[0], preset="consortium", **policy)
        self.submit_request(
            "gaussian",
            datasets=DATASETS[:1],
            shared=True,
            paced=True,
            noise="gaussian",
            max_row_norm=3,
            weights={"visit_count": 2},
        )
        self.execute_run("probe", "gaussian", epsilon=0.05)
        result = self.execute_run("refined", "gaussian", epsilon=0.1)
        assert [draw.is_reused for draw in result.draws[HOSPITALS[0]]] == [True, False]
        export_result(result, self.cluster.directory / "result.jsonl")

    def record_statistics(self):
        sql = "SELECT sex, COUNT(*) AS n FROM visits GROUP BY sex"
        self.submit_request("catalog", sql=sql, parameters=None, catalog=True, epsilon=1)
        assert self.execute_run("catalog", "catalog", {}).is_published
        request_id = self.submit_request(
            "model",
            sql="SELECT max(age) AS age, max(sex) = 'F' AS female FROM visits GROUP BY patient_id",
            parameters=None,
            max_rows_per_patient=None,
            model={"family": "logistic", "formula": "female ~ age"},
        )
        fit = self.call_as("rika", "fit_model", request_id, deadline_seconds=DEADLINE_SECONDS)
        assert fit.is_converged, fit.failure
        self.ids["runs"]["model"] = fit.run_ids[-1]
        self.submit_request(
            "vocabulary",
            datasets=[OMOP_DATASET],
            sql="SELECT concept_name, COUNT(*) AS n FROM adults "
            "JOIN condition_occurrence USING (person_id) "
            "JOIN concept ON concept_id = condition_concept_id "
            "WHERE condition_concept_id IN $conditions AND domain_id = 'Condition' GROUP BY ALL",
            parameters=None,
            vocabulary="synthetic",
            code_lists={"conditions": {"codes": [201826, 320128]}},
            cohorts={"adults": {"sql": "SELECT person_id FROM person WHERE year_of_birth < 2000"}},
        )
        assert self.execute_run("vocabulary", "vocabulary", {}).state == "complete"

    def record_members(self):
        authority = CertificateAuthority(self.cluster.directory / "authority")
        stored_login.create_login(self.cluster, authority)
        with stored_login.connect_login(self.cluster) as researcher:
            request_id = self.ids["requests"]["library"]
            researcher.execute_run(request_id, {"min_age": 0}, deadline_seconds=DEADLINE_SECONDS)
        authority.revoke_certificates(REVOKED_RESEARCHER, stored_login.REINSTATED_NAME)
        authority.reinstate_login(stored_login.REINSTATED_NAME)
        with self.cluster.connect("admin") as admin:
            admin.publish_revocation_list(authority.revocation_list_path)
            admin.set_hospital_removed(HOSPITALS[2])
        self.call_as("researcher-0001", "add_notification", email="researcher@example.org")

    @contextlib.contextmanager
    def stop_second_hospital(self):
        names = self.cluster.get_node_names(HOSPITALS[1])
        self.cluster.stop(*names, force=True)
        yield
        for name in names:
            self.cluster.start(name)
        self.cluster.wait_until_ready()

    def record_generations(self):
        with self.stop_second_hospital():
            run_ids = [self.submit_run(name, "counts") for name in ("resumed", "interrupted")]
            with self.cluster.connect("rika") as rika:
                expected = {HOSPITALS[0]: "delivered", HOSPITALS[1]: "pending"}
                wait_until(lambda: all(rika.get_run(item).owners == expected for item in run_ids))
            self.reboot_nodes(self.cluster.get_node_names(HUB_GROUP))
        self.call_as("rika", "resume_run", self.ids["runs"]["resumed"])
        assert self.call_as("rika", "wait_for_result", self.ids["runs"]["resumed"]).is_resumed

    def record_network(self):
        """Run every step, and then write the exports and backups."""
        self.call_as("admin", "balance_slots", ["governance"])
        self.record_restores()
        self.record_loads()
        self.record_decisions()
        # The earlier runs stay in the governance group, and the later ones are in the run group.
        self.record_reuse()
        self.call_as("admin", "balance_slots", [RUN_GROUP])
        self.record_statistics()
        self.record_generations()
        self.record_members()
        self.wait_until_settled([*DATASETS[:2], OMOP_DATASET])
        for hospital in HOSPITALS:
            with self.cluster.connect(f"{hospital}-owner-1") as data_owner:
                export_ledger(data_owner, self.cluster.directory / f"{hospital}.jsonl")
        self.create_backups(BACKUP_NODES, self.cluster.directory / "backups")


def record_features(cluster):
    """Fill the running cluster, and return the ids of its requests and runs by name."""
    with tempfile.TemporaryDirectory() as work_directory:
        recorder = FeatureRecorder(cluster, Path(work_directory))
        recorder.record_network()
    return recorder.ids
