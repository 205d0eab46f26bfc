"""The synchronous client and its renewal process, against real processes."""

import ctypes
import datetime
import gc
import weakref

import msgspec
import pytest

import bodega
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.client.opening import load_credentials
from bodega.protocol.identity import Peer, Role
from bodega.transport.certificates import create_authority, issue_identity
from tests.client.real_processes import expect_trained_once, list_sessions, wait_for_renewal_process
from tests.cluster.commands import run_command


def train_task(client, task):
    texts = [text for batch in task.iter_batches(32) for text in batch.texts]
    return compute_fake_delta(client.credentials.fake_trainer_seed, texts)


def test_documented_loop_trains_each_record_once(cluster, create_member, tmp_path):
    credentials, data = create_member("a", [*range(1000), *range(100)])
    with (
        expect_trained_once(cluster, data),
        bodega.Client(
            credentials=str(credentials), source=[str(data)], state_directory=str(tmp_path / "state")
        ) as client,
    ):
        for task in client.iter_tasks(max_records=300):
            weights = task.load_model()
            for batch in task.iter_batches(batch_size=32):
                assert [f"{tmp_path.name} {row['index']}" for row in batch.rows] == batch.texts
                delta = compute_fake_delta(client.credentials.fake_trainer_seed, batch.texts)
                weights[FAKE_TENSOR_NAME] += delta[FAKE_TENSOR_NAME]
            result = task.submit({name: weights[name] - base for name, base in task.load_model().items()})
            assert result.update_id == task.update_id
        assert client.count_distinct_records() == client.get_statistics().trained_record_count == 1000
    assert list_sessions(cluster, credentials) == []
    with pytest.raises(bodega.InputError, match="closed"):
        next(client.iter_tasks())


def test_finished_task_is_freed_without_the_garbage_collector(cluster, create_member, request):
    """It holds texts and a model, and a training loop allocates too few objects to start a collection."""
    credentials, data = create_member("a", range(100))
    references = []
    gc.disable()
    request.addfinalizer(gc.enable)
    with expect_trained_once(cluster, data), bodega.Client(credentials, data) as client:
        for task in client.iter_tasks(20):
            references += [weakref.ref(task._state), weakref.ref(task._state.records)]
            task.submit(train_task(client, task))
        assert len(references) >= 10
        assert not any(reference() for reference in references[:-4])


def test_background_submission_copies_and_validates_before_it_returns(cluster, create_member):
    credentials, data = create_member("a", range(500))
    futures = []
    with expect_trained_once(cluster, data), bodega.Client(credentials, data) as client:
        for task in client.iter_tasks(100):
            delta = train_task(client, task)
            with pytest.raises(bodega.InputError, match="names"):
                task.submit_in_background({})
            futures.append(task.submit_in_background(delta))
            delta[FAKE_TENSOR_NAME][:] = 0
    assert sum(future.result(0).record_count for future in futures if future.result(0).accepted) == 500


def test_lease_survives_a_step_that_holds_the_gil_after_the_renewal_process_was_killed(
    cluster, create_member
):
    credentials, data = create_member("a", range(50))
    with bodega.Client(credentials, data) as client:
        task = next(client.iter_tasks())
        delta = train_task(client, task)
        killed_process = wait_for_renewal_process()
        killed_process.kill()
        process = wait_for_renewal_process(excluded_process=killed_process)
        assert "PRIVATE" not in " ".join([*process.cmdline(), *process.environ().values()])
        ctypes.PyDLL(None).sleep(2 * int(client.credentials.manifest.lease_seconds))
        assert task.submit(delta).accepted
    assert not process.is_running()


def test_changed_file_is_reported_and_the_session_closed(cluster, create_member):
    credentials, data = create_member("a", range(500))
    with bodega.Client(credentials, data) as client:
        task = next(client.iter_tasks())
        client.count_distinct_records()
        data.write_text(data.read_text().swapcase())
        with pytest.raises(bodega.InputError, match=r"a\.jsonl"):
            train_task(client, task)
        assert list_sessions(cluster, credentials) == []


@pytest.mark.parametrize(
    ("defect", "message"),
    [
        ("foreign", "cluster that issued these credentials"),
        ("foreign_certificate", "not issued by"),
        ("expired", "expired on"),
        ("operator", "role operator"),
        ("revoked", "revoked"),
        ("tag_key", "tag key"),
    ],
)
def test_wrong_credentials_fail_with_the_cause(cluster, create_member, monkeypatch, defect, message):
    path, data = create_member("a", range(5))
    credentials = load_credentials(path)
    foreign_identity = issue_identity(create_authority("other"), Peer(Role.MEMBER, "a", 1))
    if defect == "foreign_certificate":
        foreign_identity = msgspec.structs.replace(
            foreign_identity, ca_certificate=credentials.tls.ca_certificate
        )
    if defect.startswith("foreign"):
        credentials = msgspec.structs.replace(credentials, tls=foreign_identity)
    elif defect == "expired":
        monkeypatch.setattr(
            "bodega.transport.certificates._CERTIFICATE_VALIDITY", datetime.timedelta(days=-1)
        )
        identity = issue_identity(cluster.read_config().authority, Peer(Role.MEMBER, "a", 1))
        credentials = msgspec.structs.replace(credentials, tls=identity)
    elif defect == "operator":
        credentials = msgspec.structs.replace(credentials, tls=cluster.read_operator_credentials().tls)
    elif defect == "revoked":
        run_command("member", "revoke", cluster.path, credentials.name)
    else:
        credentials = msgspec.structs.replace(credentials, shared_tag_key=bytes(32))
    with pytest.raises(bodega.InputError, match=message), bodega.Client(credentials, data) as client:
        next(client.iter_tasks())
