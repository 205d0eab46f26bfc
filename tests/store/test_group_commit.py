"""The delay between two batches of a store."""

import asyncio
from unittest import mock

import pytest

from bodega.store.group_commit import delay_next_batch
from bodega.store.settings import StoreSettings


@pytest.mark.parametrize(("upload_count", "expected_delays"), [(1, []), (4, [0.004]), (1000, [0.03])])
def test_the_delay_grows_with_the_uploads_up_to_the_commit_interval(upload_count, expected_delays):
    with mock.patch("asyncio.sleep") as sleep:
        asyncio.run(delay_next_batch(upload_count, StoreSettings()))
    assert [call.args[0] for call in sleep.await_args_list] == expected_delays
