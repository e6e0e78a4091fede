"""Waits at a hospital that assumes a share of every account to be spent. See timing-evidence.md."""

import math

from riverbend.owner.compute.padding.evidence import DatasetEvidence
from tests.owner.test_yearly_margins import measure_wait
from tests.simulation.hospital_model import HospitalModel, create_unmeasured_statistic


def create_hospital(spent_share):
    class AssumedEvidence(DatasetEvidence):
        def get_account(self, name, max_evidence):
            self.read_evidence = lambda _: spent_share * max_evidence
            return super().get_account(name, max_evidence)

    hospital = HospitalModel(0, 4)
    hospital.evidence = AssumedEvidence()
    return hospital


def create_statistic(patient_seconds, spent_share):
    statistic = create_unmeasured_statistic(patient_seconds)
    statistic.account.spent_evidence = spent_share * statistic.account.max_evidence
    return statistic


for share in (0, 0.5, 0.75, 0.9, 0.99):
    lone_waits = [
        round(measure_wait(create_hospital(share), create_statistic(seconds, share), 0.03), 2)
        for seconds in (0.00022, 0.06, 0.28)
    ]
    hospital = create_hospital(share)
    statistics = [create_statistic(0.00022, share) for _ in range(20)]
    works = [hospital.submit_run(statistics[i % 20], 0.03, f"r{i}") for i in range(500)]
    hospital.run_for(31)
    waits = list(map(hospital.get_wait, works))
    print(share, lone_waits, f"burst {max(waits):.1f} s, {waits.count(math.inf)} late")
