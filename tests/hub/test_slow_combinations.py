"""A result whose combination is slow does not stop its client's other calls."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from riverbend.aggregator.combiner import Combiner
from tests.hub.test_skipped_work import REQUEST

SQL = """
WITH totals AS (SELECT sex, count(*) AS n FROM visits GROUP BY sex)
SELECT sex, (SELECT sum(n) FROM totals b WHERE b.sex <= a.sex) AS total FROM totals a
"""


def test_a_client_makes_calls_while_it_combines_a_subquery_over_cells(create_cluster, monkeypatch):
    cluster = create_cluster(hospital_count=1)
    has_started, may_finish = threading.Event(), threading.Event()
    combine_partials = Combiner.combine_partials

    def combine_slowly(*arguments):
        has_started.set()
        assert may_finish.wait(20), "the combination has blocked list_datasets"
        return combine_partials(*arguments)

    monkeypatch.setattr(Combiner, "combine_partials", combine_slowly)
    with (
        cluster.connect("rika") as rika,
        cluster.connect("hospital-01-owner-1") as data_owner,
        ThreadPoolExecutor() as executor,
    ):
        request = data_owner.approve_request(rika.submit_request(REQUEST | {"sql": SQL}).id)
        result = executor.submit(rika.wait_for_result, rika.submit_run(request.id).id)
        assert has_started.wait(60)
        assert rika.list_datasets()
        may_finish.set()
        assert result.result().state == "complete"


READER_SOURCE = """
import sys, threading, riverbend

def read_result():
    threading.main_thread().join()
    print(client.wait_for_result(sys.argv[2]).state)

client = riverbend.connect(sys.argv[1])
client.list_datasets()
threading.Thread(target=read_result).start()
"""


def test_a_thread_that_outlives_the_main_thread_reads_a_subquery_over_cells(create_cluster):
    cluster = create_cluster(hospital_count=1)
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as data_owner:
        request = data_owner.approve_request(rika.submit_request(REQUEST | {"sql": SQL}).id)
        run = rika.submit_run(request.id)
    command = [sys.executable, "-c", READER_SOURCE, cluster.get_profile_path("rika"), run.id]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert process.stdout == "complete\n", process.stderr
