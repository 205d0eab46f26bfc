"""Stored record states never take a declined or filtered record for a done one."""

import bodega
from bodega.client.fake_trainer import compute_fake_delta
from tests.client.real_processes import expect_trained_once


def test_restart_trains_the_records_that_were_left_out(cluster, create_member, tmp_path):
    credentials, data = create_member("member", [*range(60), *range(60)])

    def train_records(record_filter, declined_indexes):
        with bodega.Client(credentials, [data], tmp_path / "state", record_filter=record_filter) as client:
            for task in client.iter_tasks(100):
                texts = []
                for batch in task.iter_batches(1):
                    if batch.rows[0]["index"] in declined_indexes:
                        batch.mark_declined()
                    else:
                        texts += batch.texts
                task.submit(compute_fake_delta(client.credentials.fake_trainer_seed, texts))
        statistics = client.get_statistics()
        assert (statistics.is_complete, statistics.remaining_record_count) == (True, 0)
        return statistics.trained_record_count

    with expect_trained_once(cluster, data):
        assert train_records(lambda row: row["index"] >= 10, range(10, 30)) == 30
        assert train_records(lambda row: row["index"] % 2, ()) == 15
        assert train_records(None, ()) == 15
