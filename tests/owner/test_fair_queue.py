"""The order of holds and envelopes, and the size of the escrow window."""

import random

from riverbend.owner.leader.fair_queue import Demand, FairQueue


def serve_first_item(queue):
    item = next(queue.iterate_items())
    queue.serve_item(item)
    return item


def test_a_small_item_overtakes_the_large_ones_of_any_number_of_researchers():
    queue = FairQueue()
    for index in range(200):
        queue.add_item(index, Demand(0, f"researcher-{index}", 80_000))
    queue.add_item("count", Demand(3, "rika", 700))
    assert serve_first_item(queue) == "count"


def test_a_backlog_does_not_delay_a_later_researcher_and_stays_in_order():
    queue = FairQueue()
    for index in reversed(range(400)):
        queue.add_item(index, Demand(index / 1000, "busy", 700))
    assert [serve_first_item(queue) for _ in range(100)] == list(range(100))
    queue.add_item("later", Demand(2, "rika", 700))
    assert serve_first_item(queue) == "later"


def test_a_stream_of_small_items_does_not_starve_a_large_one():
    queue, served_items = FairQueue(), []
    queue.add_item("large", Demand(0, "rika", 80_000))
    for index in range(60):
        queue.add_item(index, Demand(index / 10, f"researcher-{index}", 700))
        served_items.append(serve_first_item(queue))
    assert "large" in served_items[1:]


def test_batches_are_small_only_beside_small_items_and_while_no_large_one_is_overdue():
    queue = FairQueue()
    queue.add_item("large", Demand(0, "busy", 800_000))
    assert queue.choose_batch_bytes(0, 2**20) == 2**20
    for submitted_at, now, is_small in [(1, 1.5, True), (1, 4, False), (9, 9.5, False)]:
        queue.add_item("count", Demand(submitted_at, "rika", 700))
        assert serve_first_item(queue) == "count"
        assert (queue.choose_batch_bytes(now, 2**20) < 2**20) == is_small


def test_the_order_is_that_of_the_ranks_while_items_are_served_or_skipped():
    generator, queue, demands = random.Random(1), FairQueue(), {}
    for index in range(300):
        researcher, byte_count = str(generator.randrange(7)), generator.randrange(500, 50_000)
        demands[index] = Demand(generator.uniform(0, 20), researcher, byte_count)
        queue.add_item(index, demands[index])

    def compute_rank(index):
        own = [item for item in demands.values() if item.researcher == demands[index].researcher]
        byte_count = sum(item.byte_count for item in own if item <= demands[index])
        return demands[index].submitted_at + byte_count / 2**14

    items = []
    for item in queue.iterate_items():
        items.append(item)
        if item % 3:
            queue.serve_item(item)
    assert items == sorted(demands, key=compute_rank)
    assert sorted(queue.iterate_items()) == list(range(0, 300, 3))


def test_a_full_window_ends_only_its_own_items():
    queue, full_windows, items = FairQueue(), set(), []
    for index, window in enumerate(["a", "a", "b", "a", "", "b"]):
        queue.add_item(index, Demand(index, "rika", 700, window))
    for item in queue.iterate_items(full_windows):
        items.append(item)
        full_windows.add("a")
    assert items == [0, 2, 4, 5]
