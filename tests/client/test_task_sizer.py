import pytest

from bodega.client.statistics import Statistics
from bodega.client.training.task_sizer import TaskSizer, TaskTimes

LARGE_SOURCE = Statistics(unique_record_count=10**7)


def list_task_sizes(pauses, records_per_second, statistics=LARGE_SOURCE):
    sizer, sizes = TaskSizer(256), []
    for pause_seconds in pauses:
        times = TaskTimes(sizer.record_count / records_per_second, pause_seconds)
        sizer.add_task(sizer.record_count, times, statistics)
        sizes.append(sizer.record_count)
    return sizes


def test_tasks_grow_until_the_pause_is_a_hundredth_of_the_training():
    assert list_task_sizes([2] * 4, records_per_second=25) == [1024, 4096, 5000, 5000]


def test_a_slow_member_keeps_the_initial_size():
    assert list_task_sizes([2] * 2, records_per_second=0.5) == [256, 256]


def test_an_outage_enlarges_no_task():
    assert list_task_sizes([0.2, 300, 0.2], records_per_second=25) == [500] * 3


def test_a_task_takes_at_most_ten_minutes():
    assert list_task_sizes([60] * 4, records_per_second=5)[-1] == 3000


@pytest.mark.parametrize(
    ("statistics", "expected_size"),
    [
        (Statistics(unique_record_count=3000, trained_record_count=1000), 500),
        (Statistics(shared_record_count=10**7, trained_record_count=1000), 256),
    ],
)
def test_a_member_keeps_at_least_eight_tasks(statistics, expected_size):
    assert list_task_sizes([2] * 3, 25, statistics)[-1] == expected_size
