"""The samples of a dense network's parameters show a rollback, and no usual edit of weights or deltas."""

# ruff: noqa: E402
import contextlib
import functools
import tracemalloc

import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import torch
from torch import nn

from bodega.client.training.parameter_sample import SubmittedTensor
from bodega.client.training.step_counter import StepCounter

STEP_COUNT = 12


@pytest.fixture(params=[torch.optim.SGD, torch.optim.AdamW])
def has_missing_steps(request):
    def has_missing_steps(edit_values=lambda values, history: None, compute_delta=None):
        """`history` has a parameter's initial values, and those after each step."""
        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(8, 64), nn.LayerNorm(64), nn.ReLU(), nn.Linear(64, 1))
        optimizer = request.param(model.parameters(), lr=0.001)
        histories = {parameter: [parameter.detach().clone()] for parameter in model.parameters()}
        with contextlib.closing(StepCounter()) as counter:
            counter.start()
            for inputs in torch.randn(STEP_COUNT, 16, 8):
                optimizer.zero_grad()
                (model(inputs) - inputs[:, :1]).square().mean().backward()
                optimizer.step()
                for parameter, history in histories.items():
                    edit_values(parameter.data, history)
                    history.append(parameter.detach().clone())
            deltas = map(compute_delta or compute_change, histories.values())
            tensors = [SubmittedTensor(delta.numpy(), None) for delta in deltas]
            return any(counter.find_missing_steps(tensors, is_unchanged=False))

    return has_missing_steps


def compute_change(history):
    return history[-1] - history[0]


def add_noise(delta, relative_norm):
    return delta + torch.randn_like(delta) * relative_norm * delta.square().mean().sqrt()


@pytest.mark.parametrize(
    "edit_values",
    [
        pytest.param(lambda values, _: values.mul_(0.999), id="weight decay"),
        pytest.param(lambda values, _: values.clamp_(-0.01, 0.01), id="narrow clamp"),
        pytest.param(lambda values, _: values.clamp_(-1.002, 1.002), id="wide clamp"),
        pytest.param(lambda values, _: values.add_(torch.randn_like(values) / 100), id="noise"),
        pytest.param(lambda values, history: values.mul_(history[0] > 0), id="pruning"),
        pytest.param(lambda values, _: values.neg_().neg_(), id="temporary write"),
        pytest.param(lambda values, history: len(history) % 4 or values.mul_(0.99), id="occasional decay"),
        pytest.param(lambda values, _: values.copy_(values.bfloat16()), id="rounding"),
    ],
)
def test_edit_through_data_is_accepted(has_missing_steps, edit_values):
    assert not has_missing_steps(edit_values)


@pytest.mark.parametrize(
    "process_delta",
    [
        pytest.param(lambda delta: delta / 7, id="scaled"),
        pytest.param(lambda delta: delta / delta.norm() / 1000, id="clipped per tensor"),
        pytest.param(lambda delta: delta.bfloat16().float(), id="rounded"),
        pytest.param(lambda delta: add_noise(delta, 0.1), id="weak noise"),
        pytest.param(lambda delta: add_noise(delta / 3, 10), id="clipped with strong noise"),
        pytest.param(lambda delta: add_noise(delta / 3, 0.3), id="clipped with weak noise"),
        pytest.param(lambda delta: delta * (delta.abs() >= delta.abs().median()), id="sparsified"),
    ],
)
def test_processed_delta_is_accepted(has_missing_steps, process_delta):
    assert not has_missing_steps(compute_delta=lambda history: process_delta(compute_change(history)))


@pytest.mark.parametrize("step_count", [6, STEP_COUNT])
@pytest.mark.parametrize("undone_count", [1, 2, 5])
def test_rollback_through_data_is_found(has_missing_steps, step_count, undone_count):
    def restore_checkpoint(values, history):
        if len(history) == step_count:
            values.copy_(history[-undone_count])

    assert has_missing_steps(restore_checkpoint)


@pytest.mark.parametrize("undone_count", [1, 3])
def test_rollback_is_found_in_a_loop_that_also_edits(has_missing_steps, undone_count):
    def decay_or_restore(values, history):
        values.copy_(history[-undone_count] if len(history) == 6 else values * 0.999)

    assert has_missing_steps(decay_or_restore)


def test_branches_may_be_averaged_through_data(has_missing_steps):
    def average_branches(values, history):
        if len(history) % 4 == 2:
            values.copy_(history[-2])
        elif len(history) % 4 == 0:
            values.add_(history[-3]).div_(2)

    assert not has_missing_steps(average_branches)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("kept_count", [2, 3])
def test_checkpoint_is_found_if_each_step_changes_one_value(dtype, is_restored, kept_count):
    parameter = nn.Parameter(torch.ones(100_003, 3, dtype=dtype))
    optimizer, checkpoints = torch.optim.SGD([parameter], lr=0.25), [parameter.detach().clone()]
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        for row_index in (7, 50_000, 100_002):
            optimizer.zero_grad()
            parameter[row_index, 1].backward()
            optimizer.step()
            checkpoints.append(parameter.detach().clone())
        if is_restored:
            parameter.data.copy_(checkpoints[kept_count])
        base, weights = (checkpoints[index].float().numpy() for index in (0, kept_count))
        tensors = [] if is_restored else [SubmittedTensor(weights - base, base)]
        assert counter.find_missing_steps(tensors, False).undone_steps == set(range(kept_count, 3))


@pytest.mark.parametrize("kept_count", [2, 3, 4])
def test_checkpoint_is_found_although_its_delta_is_rounded(kept_count):
    parameters = [nn.Parameter(torch.full((100_003, 3), value)) for value in (1.0, 2.0)]
    optimizer, checkpoints = torch.optim.SGD(parameters, lr=1), [torch.stack(parameters).detach()]
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        # The first two steps leave a value whose difference from 1 needs more than 24 bits.
        for row_index, factor in [(7, 1), (7, 1e-9), (50_000, 0.25), (100_002, 0.25)]:
            optimizer.zero_grad()
            (factor * sum(parameter[row_index, 1] for parameter in parameters)).backward()
            optimizer.step()
            checkpoints.append(torch.stack(parameters).detach())
        pairs = zip(checkpoints[0].numpy(), checkpoints[kept_count].numpy(), strict=True)
        tensors = [SubmittedTensor(weights - base, base) for base, weights in pairs]
        assert counter.find_missing_steps(tensors, False).undone_steps == set(range(kept_count, 4))


def test_averaged_weights_are_accepted(has_missing_steps):
    assert not has_missing_steps(compute_delta=lambda history: sum(history) / len(history) - history[0])


@pytest.mark.parametrize("decay", [0.5, 0.99, 0.9999])
def test_moving_average_that_starts_at_the_first_step_is_accepted(has_missing_steps, decay):
    def compute_average_change(history):
        changes = (values - history[0] for values in history[1:])
        return functools.reduce(lambda average, change: average.lerp(change, 1 - decay), changes)

    assert not has_missing_steps(compute_delta=compute_average_change)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K672: it is the first step within rounding")
def test_moving_average_of_two_small_steps_is_accepted():
    torch.manual_seed(0)
    parameter = nn.Parameter(torch.randn(64, 32) / 30)
    optimizer, history = torch.optim.AdamW([parameter], lr=1e-4), [parameter.detach().clone()]
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        for gradient in torch.randn(2, 64, 32):
            parameter.grad = gradient
            optimizer.step()
            history.append(parameter.detach().clone())
        delta = history[1].lerp(history[2], 1 - 0.9999) - history[0]
        tensors = [SubmittedTensor(delta.numpy(), history[0].numpy())]
        assert not counter.find_missing_steps(tensors, False).undone_steps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K300: a rounded moving average looks the same")
def test_rounded_delta_of_an_earlier_checkpoint_is_found(has_missing_steps):
    assert has_missing_steps(compute_delta=lambda history: (history[1] - history[0]).bfloat16().float())


@pytest.mark.parametrize("scale", [1, 0.5, 0.3, 7])
@pytest.mark.parametrize("step_count", [1, 6, 9, 11])
def test_delta_of_an_earlier_checkpoint_is_found(has_missing_steps, step_count, scale):
    assert has_missing_steps(compute_delta=lambda history: scale * (history[step_count] - history[0]))


def test_memory_for_a_scaled_delta_does_not_grow_with_the_number_of_equally_shaped_tensors():
    def measure_peak_bytes(tensor_count):
        tensors = [SubmittedTensor(parameter.detach().numpy() / 2, None)] * tensor_count
        tracemalloc.start()
        try:
            assert not counter.find_missing_steps(tensors, False).undone_steps
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    torch.manual_seed(0)
    optimizer = torch.optim.SGD([parameter := nn.Parameter(torch.zeros(128))], lr=1)
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        for parameter.grad in torch.randn(256, 128):
            optimizer.step()
        assert measure_peak_bytes(64) < 2 * measure_peak_bytes(2)
