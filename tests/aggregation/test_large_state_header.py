"""An aggregator reads its own state, whatever the size of the header."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np

from bodega.aggregation.slice_loader import load_slice
from bodega.protocol.tensors import MAX_HEADER_BYTES, encode_tensors


def test_state_and_round_state_may_exceed_the_header_limit():
    names = [str(index) + "x" * (MAX_HEADER_BYTES // 4) for index in range(5)]
    data = encode_tensors({name: np.full(2, index, np.float32) for index, name in enumerate(names)})
    reader = mock.AsyncMock()
    reader.blob_reader.read_blob.return_value = data
    base = mock.Mock(slices=[mock.Mock()], state_locations=["state"], round_states=[mock.Mock(slice_index=0)])
    state = asyncio.run(load_slice(reader, SimpleNamespace(slices=[()]), base, 0)).stored
    for tensors in state:
        assert [tensors[name][0] for name in names] == list(range(5))
