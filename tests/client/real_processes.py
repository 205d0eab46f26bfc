"""Checks against the cluster of real processes."""

import asyncio
import contextlib

import numpy as np
import psutil

from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.client.sources.source import iter_texts
from bodega.cluster.model import fetch_model
from bodega.protocol.ledger_messages import GetLedgerSummary, GetModelVersion
from tests.cluster.commands import wait_until


def fetch_summary(cluster):
    """Return the ledger's summary, once the model contains every accepted update."""

    async def call_ledger():
        async with cluster.connect_as_operator() as router:
            summary = await router.call_leader(GetLedgerSummary(), 60.0)
            await router.call_leader(GetModelVersion(summary.accepted_update_count, 30.0), 60.0)
            return summary

    return asyncio.run(call_ledger())


def list_sessions(cluster, credentials_path):
    member_name = f"{credentials_path.parent.name}-{credentials_path.stem}"
    return [session for session in fetch_summary(cluster).sessions if session.member_name == member_name]


@contextlib.contextmanager
def expect_trained_once(cluster, *data_paths):
    """Check that the block adds exactly the distinct records of `data_paths` to the model."""

    def fetch_tensor():
        fetch_summary(cluster)
        return asyncio.run(fetch_model(cluster))[FAKE_TENSOR_NAME]

    initial_tensor = fetch_tensor()
    yield
    seed = cluster.read_operator_credentials().fake_trainer_seed
    expected = compute_fake_delta(seed, set(iter_texts(data_paths)))[FAKE_TENSOR_NAME]
    np.testing.assert_array_equal(fetch_tensor() - initial_tensor, expected)


def wait_for_renewal_process(parent_pid=None, excluded_process=None):
    def find_process():
        for child in psutil.Process(parent_pid).children():
            with contextlib.suppress(psutil.Error):
                if (
                    child != excluded_process
                    and "bodega.client.connection.renewal_process" in child.cmdline()
                ):
                    return child
        return None

    return wait_until(find_process)
