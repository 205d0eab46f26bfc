from pathlib import Path

from bodega.store.scrub_schedule import ScrubSchedule

OLD, NEW = Path("old"), Path("new")


def test_the_intervals_grow_with_age_up_to_a_limit():
    schedule = ScrubSchedule()
    due_passes = [number for number in range(1, 400) if schedule.select_due_files([OLD], 0)]
    assert due_passes == [1, 8, 64, 184, 304]


def test_a_new_file_is_due_at_once_and_a_lost_blob_makes_all_due():
    schedule = ScrubSchedule()
    schedule.select_due_files([OLD], 0)
    assert schedule.select_due_files([OLD, NEW], 0) == {NEW}
    assert schedule.select_due_files([OLD, NEW], 0) == set()
    assert schedule.select_due_files([OLD, NEW], 1) == {OLD, NEW}
    assert schedule.select_due_files([OLD, NEW], 1) == set()
    schedule.restart_file(OLD)
    assert schedule.select_due_files([OLD, NEW], 1) == {OLD}
