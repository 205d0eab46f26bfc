from bodega.ledger.weights.weight_rule import WeightRule
from bodega.ledger.weights.weighting import Weighting
from bodega.protocol.ledger_messages import AcceptedUpdate

TASK_COUNT = 1000
RECORD_COUNT = 15_000


def test_a_decision_reads_the_progress_of_limited_tasks_only():
    weighting, read_session_ids = Weighting(), []

    def count_trained_records(session_id):
        read_session_ids.append(session_id)
        return 0

    def accept_update(number, record_count):
        update = AcceptedUpdate(number, number, "task", number, 0, record_count, b"")
        WeightRule(weighting, count_trained_records).add_update(update, None)
        weighting.start_task(number, "next", number, RECORD_COUNT)

    for number in range(1, TASK_COUNT + 1):
        weighting.start_task(number, "task", number, RECORD_COUNT)
    weighting.start_task(TASK_COUNT // 2, "last", TASK_COUNT // 2, 1)  # The estimate rests on a short task.
    for number in range(1, 4):
        accept_update(number, RECORD_COUNT // 10)  # It stops early, so its next task is limited.
    read_session_ids.clear()
    accept_update(4, RECORD_COUNT)

    assert read_session_ids == [1, 2, 3]
