"""A changed ledger or result export is refused, or verifies with the same report as before."""

import contextlib
import json

from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.lines import VerificationError
from riverbend.audit.verify import verify_export
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.system.errors import InvalidRequestError
from tests.console.studies import approve_study, restore_hospital_afterward, run_study, submit_study
from tests.fuzz.mutation import mutate_bytes, mutate_repeatedly

SETTINGS = ClusterSettings(hospital_count=1, researcher_count=0, budget=1000, row_counts=[500])
SQL = "SELECT sex, COUNT(*) AS visits, AVG(age) AS mean_age FROM visits GROUP BY sex"


def write_exports(cluster, directory):
    """The history has both accountants, a decline, a revocation and a restore."""
    request = approve_study(cluster, submit_study(cluster, sql=SQL))
    run_study(cluster, request)
    with restore_hospital_afterward(cluster, directory):
        run_study(cluster, request)
    with cluster.connect("hospital-01-owner-1") as data_owner:
        data_owner.set_policy(cluster.datasets[0], accountant="zcdp")
        export_result(run_study(cluster, request), directory / "result.jsonl")
        data_owner.revoke_request(request.id, "The study has ended")
        run_study(cluster, request)
        export_ledger(data_owner, directory / "ledger.jsonl")


class ExportFuzzer:
    def __init__(self, directory, ca_path):
        self._path, self._ca_path = directory / "mutant.jsonl", ca_path
        paths = [directory / "result.jsonl", directory / "ledger.jsonl"]
        self._exports = [(path.read_bytes(), verify_export(path, ca_path)) for path in paths]

    def run_case(self, rng):
        content, expected_report = rng.choice(self._exports)
        lines = content.splitlines()
        index, choice = rng.randrange(len(lines)), rng.random()
        if choice < 0.1:
            line = lines.pop(index) if choice < 0.05 else lines[index]
            lines.insert(rng.randrange(len(lines)), line)
        elif choice < 0.3:
            lines[index] = mutate_bytes(lines[index], rng)
        else:
            line = json.loads(lines[index])
            texts = [value for value in line.values() if isinstance(value, str)]
            line = mutate_repeatedly(line, rng, texts, (0, 1, 1, 1, 1, 2))
            lines[index] = json.dumps(line, default=bytes.hex, sort_keys=True).encode()
        self._path.write_bytes(b"\n".join(lines))
        try:
            report = verify_export(self._path, self._ca_path)
        except (VerificationError, InvalidRequestError):
            return ["refused"]
        assert report == expected_report
        return ["accepted"]


@contextlib.contextmanager
def open_fuzzer(directory):
    cluster = LocalCluster.provision(directory / "cluster", SETTINGS)
    with cluster.run():
        write_exports(cluster, directory)
    yield ExportFuzzer(directory, cluster.directory / "authority/ca.pem")
