"""The benchmark of the hub's thread builds its gateways' calls itself, so it must follow them."""

from tests.benchmarks.test_benchmark_commands import run_benchmark


def test_every_run_of_the_benchmark_completes():
    assert "microseconds" in run_benchmark("hub_thread --hospitals 20 --runs 100 --step 10")
