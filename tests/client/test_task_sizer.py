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


def list_overlap_flags(pauses, is_size_fixed=True):
    """Each task trains for 100 s. An overlapped one has no pause."""
    sizer, flags = TaskSizer(256, is_size_fixed), []
    for pause_seconds in pauses:
        flags.append(sizer.is_overlapped)
        sizer.add_task(256, TaskTimes(100, 0 if sizer.is_overlapped else pause_seconds), LARGE_SOURCE)
    return flags, sizer.record_count


def test_neither_a_long_nor_a_negligible_pause_is_overlapped():
    assert list_overlap_flags([20, 1, 3, 3]) == ([False, False, False, True], 256)


def test_every_eighth_task_measures_the_pause_again():
    flags, _ = list_overlap_flags([3] * 9 + [20] * 9)
    assert flags == [False, *[True] * 7, False, *[True] * 7, False, False]


def test_overlapped_tasks_keep_the_size_that_the_measured_pause_needs():
    assert list_overlap_flags([3] * 6, is_size_fixed=False)[1] == 768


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
