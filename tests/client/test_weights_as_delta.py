"""The check that refuses weights in place of a delta must pass every plausible delta."""

import types

import numpy as np
import pytest

from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.client.model_copy import Model
from bodega.client.update_encoding import check_not_weights
from bodega.protocol.errors import InputError
from bodega.protocol.manifest import Aggregation
from bodega.protocol.tensors import encode_tensors
from tests.client.simulated import create_texts, simulate

MATRIX = 0.02 * np.random.default_rng(0).standard_normal((64, 64))
VARIANCES = np.random.default_rng(1).lognormal(2, 1, 64)


def create_model(weights):
    version = types.SimpleNamespace(version=0, last_update_number=0)
    return Model(version, memoryview(encode_tensors(weights)))


def test_a_few_values_that_resemble_the_weights_by_chance_pass():
    model = create_model({"weight": np.zeros_like(MATRIX), "bias": np.array([0.1, -0.2])})
    check_not_weights({"weight": MATRIX / 100, "bias": np.array([0.15, -0.15])}, model)


def test_one_tensor_with_large_values_does_not_decide():
    model = create_model({"weight": MATRIX, "running_var": VARIANCES})
    check_not_weights({"weight": MATRIX.T / 100, "running_var": 0.7 * VARIANCES}, model)
    with pytest.raises(InputError, match="weights themselves"):
        check_not_weights({"weight": 1.01 * MATRIX, "running_var": 1.7 * VARIANCES}, model)


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_loaded_arrays_are_refused_and_an_equal_delta_is_accepted(harness):
    async with harness.create_client(create_texts(8)) as client:
        async for task in client.iter_tasks(4):
            weights = await task.load_model()
            await harness.train_task(task)
            step = np.linspace(0, 1, weights[FAKE_TENSOR_NAME].size)
            weights[FAKE_TENSOR_NAME] += step / 100
            if task.model_version:  # Version 0 is all zeros.
                with pytest.raises(InputError, match="weights themselves"):
                    await task.submit(weights)
            assert (await task.submit({FAKE_TENSOR_NAME: step})).accepted
    assert task.model_version == 1
