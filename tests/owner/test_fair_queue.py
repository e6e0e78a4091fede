"""The order of holds and envelopes, and the size of the escrow window."""

from riverbend.owner.leader.fair_queue import Demand, FairQueue


def serve_first_item(queue):
    item = queue.list_items()[0]
    queue.serve_item(item)
    return item


def test_a_small_item_overtakes_the_large_ones_of_any_number_of_researchers():
    queue = FairQueue()
    queue.demands = {index: Demand(0, f"researcher-{index}", 80_000) for index in range(200)}
    queue.demands["count"] = Demand(3, "rika", 700)
    assert serve_first_item(queue) == "count"


def test_a_backlog_does_not_delay_a_later_researcher_and_stays_in_order():
    queue = FairQueue()
    queue.demands = {index: Demand(index / 1000, "busy", 700) for index in reversed(range(400))}
    assert [serve_first_item(queue) for _ in range(100)] == list(range(100))
    queue.demands["later"] = Demand(2, "rika", 700)
    assert serve_first_item(queue) == "later"


def test_a_stream_of_small_items_does_not_starve_a_large_one():
    queue, served_items = FairQueue(), []
    queue.demands["large"] = Demand(0, "rika", 80_000)
    for index in range(60):
        queue.demands[index] = Demand(index / 10, f"researcher-{index}", 700)
        served_items.append(serve_first_item(queue))
    assert "large" in served_items[1:]


def test_batches_are_small_only_beside_small_items_and_while_no_large_one_is_overdue():
    queue = FairQueue()
    queue.demands["large"] = Demand(0, "busy", 800_000)
    assert queue.choose_batch_bytes(0, 2**20) == 2**20
    for submitted_at, now, is_small in [(1, 1.5, True), (1, 4, False), (9, 9.5, False)]:
        queue.demands["count"] = Demand(submitted_at, "rika", 700)
        assert serve_first_item(queue) == "count"
        assert (queue.choose_batch_bytes(now, 2**20) < 2**20) == is_small
