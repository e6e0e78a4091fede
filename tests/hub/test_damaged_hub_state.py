"""A hub replica whose state fails under a query."""

import os
from concurrent.futures import ThreadPoolExecutor

from tests.deploy.waiting import wait_until
from tests.hub.test_skipped_work import REQUEST


def test_query_that_cannot_read_the_state_ends_the_replica(create_cluster):
    cluster = create_cluster(hospital_count=1)
    config = cluster.load_node_config("hub-1")
    address = config.get_own_member().address
    with cluster.connect("rika", address) as rika:
        request_id = rika.submit_request(REQUEST).id
        rika.withdraw_request(request_id)
    cluster.stop("hub-1")
    cluster.start("hub-1")
    cluster.wait_until_ready(["hub-1"])
    [path] = config.consensus_directory.glob("state-*.sqlite")
    os.truncate(path, 0)
    with cluster.connect("rika", address) as rika, ThreadPoolExecutor() as executor:
        listing = executor.submit(rika.list_requests)
        wait_until(lambda: not cluster.get_status(["hub-1"])[0].pid)
        cluster.start("hub-1")
        cluster.wait_until_ready(["hub-1"])
        requests = rika.list_requests() if listing.exception() else listing.result()
    assert [request.id for request in requests] == [request_id]
