"""The noise of large results leaves a worker for other runs."""

import pytest

from tests.simulation.hospital_model import HospitalModel, create_statistic


@pytest.mark.parametrize("slowdown", [1, 8])
def test_counts_do_not_wait_for_the_noise_of_large_results(slowdown):
    def measure_longest_wait(has_large_result):
        hospital = HospitalModel()
        hospital.slowdowns, hospital.shares_cores = dict.fromkeys(hospital.workers, slowdown), True
        large, count = create_statistic(0.004, 0.005), create_statistic(0.004, 0.005)
        large.max_run_count, large.has_large_result = 9, has_large_result
        large_works = [hospital.submit_run(large, 0.001, parameters=b"equal") for _ in range(90)]
        hospital.other_seconds = dict.fromkeys(large_works, 0.8)
        count_works = []
        for _ in range(60):
            hospital.run_for(0.05)
            count_works.append(hospital.submit_run(count, 0.001, "other", parameters=b"equal"))
        hospital.run_for(30)
        assert max(map(hospital.get_wait, large_works)) < 30
        return max(map(hospital.get_wait, count_works))

    assert measure_longest_wait(True) < 0.5 < measure_longest_wait(False)
