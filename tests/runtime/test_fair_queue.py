import collections

import pytest

from bodega.runtime.fair_queue import URGENT_LEAD_BYTES, FairQueue


def create_serial_queue():
    started = []
    return FairQueue(0, started.append), started


def test_new_sender_overtakes_the_backlog_of_a_busy_one():
    queue, started = create_serial_queue()
    for number in range(50):
        queue.add_item(number, "busy", 100)
    queue.add_item("new", "new", 100)
    assert len(started) == 1
    while queue.running_cost:
        queue.remove_item(started[-1])
    assert started.index("new") <= 3
    assert [item for item in started if item != "new"] == list(range(50))
    assert queue.queued_cost == 0


def test_backlog_of_many_senders_drains_in_arrival_order_with_a_minimum_charge():
    started = []
    queue = FairQueue(0, started.append, min_charge=1000)
    for number in range(200):
        queue.add_item(number, number, 1000 if number % 7 == 3 else 100 + number % 5)
        if number >= 20:
            queue.remove_item(started[-1])
    assert started == list(range(181))


def test_senders_get_equal_cost_whatever_their_sizes_and_urgency():
    queue, started = create_serial_queue()
    for sender, cost, is_urgent in [
        ("large", 2**18, False),
        ("small", 2**15, False),
        ("urgent", 2**16, True),
    ]:
        for number in range(2**25 // cost):
            queue.add_item((sender, cost, number), sender, cost, is_urgent)
    totals = collections.Counter()
    while totals.total() < 2**26:
        totals[started[-1][0]] += started[-1][1]
        queue.remove_item(started[-1])
    assert totals["large"] == pytest.approx(totals["small"], abs=2**19)
    assert totals["urgent"] - URGENT_LEAD_BYTES == pytest.approx(totals["small"], abs=2**19)


def test_first_urgent_item_overtakes_the_first_items_of_a_thousand_senders():
    queue, started = create_serial_queue()
    for sender in range(1000):
        queue.add_item(sender, sender, 1000)
    queue.add_item("urgent", "newcomer", 2**18, is_urgent=True)
    queue.remove_item(0)
    assert started == [0, "urgent"]


def test_stream_of_new_senders_does_not_starve_a_later_item():
    queue, started = create_serial_queue()
    for item in ("first", "second", "third"):
        queue.add_item(item, 0, 100)
    for sender in range(1, 20):
        queue.add_item(sender, sender, 100)
        queue.remove_item(started[-1])
    assert "third" in started


def test_items_that_finish_at_once_need_no_recursion():
    queue = FairQueue(0, lambda index: index and queue.remove_item(index))
    for index in range(5000):
        queue.add_item(index, index % 7, 1)
    queue.remove_item(0)
    assert (queue.running_cost, queue.queued_cost) == (0, 0)


def test_removed_items_never_start_and_do_not_accumulate():
    queue, started = create_serial_queue()
    for index in range(10_000):
        queue.add_item(index, 0, 1)
        if index > 1:
            queue.remove_item(index)
    assert len(queue._heap) < 2000
    queue.remove_item(0)
    queue.remove_item(1)
    assert started == [0, 1]
