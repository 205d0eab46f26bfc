"""Undeclared writes between steps must be edits, and the submitted tensors the last step's weights."""

# ruff: noqa: E402
import contextlib
import functools
import gc

import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import torch
from torch import nn

from bodega.client.training.step_counter import StepCounter
from bodega.client.training.stepped_weights import Submission
from bodega.client.training.submitted_weights import SubmittedTensor
from bodega.integrations.model.model_tensors import convert_to_array

STEP_COUNT = 12


def read_violation(counter, tensors, allow_other_weights=False):
    return counter.weights.find_violation(Submission(tensors, allow_other_weights), counter.write_cause) or ""


@pytest.fixture(params=[torch.optim.SGD, torch.optim.AdamW])
def find_violation(request):
    def find_violation(edit_values=lambda values, history: None, compute_delta=None, is_declared=False):
        """`history` has a parameter's initial values, and those after each step."""
        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(8, 64), nn.LayerNorm(64), nn.ReLU(), nn.Linear(64, 1))
        optimizer = request.param(model.parameters(), lr=0.001)
        histories = {parameter: [parameter.detach().clone()] for parameter in model.parameters()}
        with contextlib.closing(StepCounter()) as counter:
            counter.start()
            for inputs in torch.randn(STEP_COUNT, 16, 8):
                counter.start_batch()
                optimizer.zero_grad()
                (model(inputs) - inputs[:, :1]).square().mean().backward()
                optimizer.step()
                with counter.allow_writes() if is_declared else contextlib.nullcontext():
                    for parameter, history in histories.items():
                        edit_values(parameter.data, history)
                        history.append(parameter.detach().clone())
            deltas = map(compute_delta or compute_change, histories.values())
            tensors = [SubmittedTensor(delta.numpy(), None) for delta in deltas]
            return read_violation(counter, tensors, is_declared and compute_delta is not None)

    return find_violation


def compute_change(history):
    return history[-1] - history[0]


def add_noise(delta, relative_norm):
    return delta + torch.randn_like(delta) * relative_norm * delta.square().mean().sqrt()


@pytest.mark.parametrize(
    "edit_values",
    [
        pytest.param(lambda values, _: None, id="none"),
        pytest.param(lambda values, _: values.clamp_(-0.3, 0.3), id="narrow clamp"),
        pytest.param(lambda values, _: values.clamp_(-1.002, 1.002), id="wide clamp"),
        pytest.param(lambda values, history: values.mul_(history[0] > -0.2), id="pruning"),
        pytest.param(lambda values, _: values.neg_().neg_(), id="temporary write"),
        pytest.param(lambda values, _: values.ndim == 1 and values.mul_(0.999), id="decay of the vectors"),
    ],
)
def test_edit_of_a_part_is_accepted(find_violation, edit_values):
    assert not find_violation(edit_values)


def average_branches(values, history):
    if len(history) % 4 == 2:
        values.copy_(history[-2])
    elif len(history) % 4 == 0:
        values.add_(history[-3]).div_(2)


@pytest.mark.parametrize(
    "edit_values",
    [
        pytest.param(lambda values, _: values.mul_(0.999), id="weight decay"),
        pytest.param(lambda values, _: values.add_(torch.randn_like(values) / 100), id="noise"),
        pytest.param(lambda values, history: len(history) % 4 or values.mul_(0.99), id="occasional decay"),
        pytest.param(
            lambda values, history: len(history) == 6 and values.copy_(history[2].bfloat16()),
            id="rounded checkpoint",
        ),
        pytest.param(
            lambda values, history: len(history) == 6 and values.copy_(history[2] * 1.001),
            id="edited checkpoint",
        ),
        pytest.param(
            lambda values, history: len(history) == 6 and values.ndim == 1 and values.copy_(history[2]),
            id="partial checkpoint",
        ),
        average_branches,
    ],
)
def test_other_write_needs_a_declaration(find_violation, edit_values):
    assert "with edit_weights(task, model):" in find_violation(edit_values)
    assert not find_violation(edit_values, is_declared=True)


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
def test_processed_delta_needs_a_declaration(find_violation, process_delta):
    def compute_delta(history):
        return process_delta(compute_change(history))

    assert "allow_other_weights=True" in find_violation(compute_delta=compute_delta)
    assert not find_violation(compute_delta=compute_delta, is_declared=True)


def test_delta_may_have_a_narrower_dtype(find_violation):
    assert not find_violation(compute_delta=lambda history: compute_change(history).half())


@pytest.mark.parametrize("step_count", [6, STEP_COUNT])
@pytest.mark.parametrize("undone_count", [1, 2, 5])
def test_rollback_through_data_is_found(find_violation, step_count, undone_count):
    def restore_checkpoint(values, history):
        if len(history) == step_count:
            values.copy_(history[-undone_count])

    assert find_violation(restore_checkpoint)


@pytest.mark.parametrize("undone_count", [1, 3])
def test_rollback_is_found_in_a_loop_that_also_edits(find_violation, undone_count):
    def clamp_or_restore(values, history):
        values.copy_(history[-undone_count] if len(history) == 6 else values.clamp(-0.3, 0.3))

    assert find_violation(clamp_or_restore)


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
        assert bool(read_violation(counter, tensors)) == (kept_count < 3)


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
        assert bool(read_violation(counter, tensors)) == (kept_count < 4)


@pytest.mark.parametrize("decay", [0.5, 0.99, 0.9999])
def test_declared_moving_average_is_accepted(find_violation, decay):
    def compute_average_change(history):
        changes = (values - history[0] for values in history[1:])
        return functools.reduce(lambda average, change: average.lerp(change, 1 - decay), changes)

    assert not find_violation(compute_delta=compute_average_change, is_declared=True)


def test_rounded_delta_of_an_earlier_checkpoint_is_found(find_violation):
    assert find_violation(compute_delta=lambda history: (history[1] - history[0]).bfloat16().float())


@pytest.mark.parametrize("scale", [1, 0.5, 0.3, 7])
@pytest.mark.parametrize("step_count", [1, 6, 9, 11])
def test_delta_of_an_earlier_checkpoint_is_found(find_violation, step_count, scale):
    assert find_violation(compute_delta=lambda history: scale * (history[step_count] - history[0]))


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64])
@pytest.mark.parametrize("is_delta", [False, True])
@pytest.mark.parametrize("is_freed", [False, True])
def test_final_weights_are_accepted_beside_a_buffer_or_a_local_parameter(dtype, is_delta, is_freed):
    torch.manual_seed(0)
    parameters = [nn.Parameter(torch.randn(shape).to(dtype) / 100) for shape in [(300, 300)] * 3 + [(7,)] * 2]
    bases = [parameter.detach().clone() for parameter in parameters]
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        optimizer = torch.optim.AdamW(parameters, lr=0.01)
        for _ in range(3):
            for parameter in parameters:
                parameter.grad = torch.randn_like(parameter)
            optimizer.step()
        pairs = [(values.detach().clone(), base) for values, base in zip(parameters, bases, strict=True)]
        pairs = [*pairs[:0:-1], (torch.ones(7, dtype=dtype), torch.zeros(7, dtype=dtype))]
        tensors = [
            SubmittedTensor(convert_to_array(values - base * is_delta), convert_to_array(base), is_delta)
            for values, base in pairs
        ]
        if is_freed:
            del parameters, parameter, optimizer
            gc.collect()
        assert not read_violation(counter, tensors)


def test_optimizer_may_write_around_the_step_of_its_base_class():
    class DecayingOptimizer(torch.optim.SGD):
        def step(self):
            parameter.data.mul_(0.9)
            super().step()
            parameter.data.mul_(0.9)

    parameter = nn.Parameter(torch.ones(100))
    torch.optim.SGD([parameter])  # PyTorch adds the hooks to a class's `step` when it is first constructed.
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        optimizer = DecayingOptimizer([parameter], lr=1)
        for parameter.grad in torch.randn(3, 100):
            optimizer.step()
        assert not read_violation(counter, [SubmittedTensor(parameter.detach().numpy() - 1, None)])


def test_scalar_with_an_optimizer_of_its_own_may_be_clamped_to_an_earlier_value():
    weight, scalar = nn.Parameter(torch.zeros(100)), nn.Parameter(torch.zeros(1))
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        for parameter in [weight, scalar] * 3:
            parameter.grad = torch.ones_like(parameter)
            torch.optim.SGD([parameter], lr=1).step()
            scalar.data.clamp_(min=0)
        tensors = [SubmittedTensor(parameter.detach().numpy(), None) for parameter in (weight, scalar)]
        assert not read_violation(counter, tensors)


@pytest.mark.parametrize(("restored_index", "is_refused"), [(1, True), (3, False)])
def test_optimizer_may_undo_only_its_own_inner_step(restored_index, is_refused):
    class RestoringOptimizer(torch.optim.SGD):
        def step(self):
            if len(checkpoints) == 4:
                super().step()
                parameter.data.copy_(checkpoints[restored_index])
            super().step()

    parameter, checkpoints = nn.Parameter(torch.zeros(100)), []
    torch.optim.SGD([parameter])
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        optimizer = RestoringOptimizer([parameter], lr=1)
        for parameter.grad in torch.randn(6, 100):
            checkpoints.append(parameter.detach().clone())
            optimizer.step()
        reason = read_violation(counter, [SubmittedTensor(parameter.detach().numpy(), None)])
        assert ("with earlier values" in reason) if is_refused else not reason


def step_parameters(parameters, learning_rate=1):
    for parameter in parameters:
        parameter.grad = torch.randn_like(parameter)
    torch.optim.SGD(parameters, lr=learning_rate).step()


@pytest.mark.parametrize("edited_count", [1, 2])
def test_half_of_the_values_are_counted_over_all_optimizers(edited_count):
    parameters = [nn.Parameter(torch.zeros(100)) for _ in range(3)]
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        for _ in range(3):
            for parameter in parameters:
                step_parameters([parameter])
            for parameter in parameters[:edited_count]:
                parameter.data.div_(parameter.data.norm())
        tensors = [SubmittedTensor(parameter.detach().numpy(), None) for parameter in parameters]
        assert bool(read_violation(counter, tensors)) == (edited_count == 2)


@pytest.mark.parametrize("is_delta", [False, True])
@pytest.mark.parametrize("is_freed", [False, True])
@pytest.mark.parametrize("kept_count", [1, 2])
def test_master_weights_may_be_rounded_to_the_dtype_of_the_model(is_delta, is_freed, kept_count):
    torch.manual_seed(0)
    bases = [torch.randn(30, 30).bfloat16() / 100, torch.ones(30).bfloat16()]  # Rounding restores the ones.
    parameters, checkpoints = [nn.Parameter(base.float()) for base in bases], []
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        for _ in range(2):
            step_parameters(parameters, learning_rate=1e-4)
            checkpoints.append([parameter.detach().bfloat16() for parameter in parameters])
        tensors = [
            SubmittedTensor(convert_to_array(values - base * is_delta), convert_to_array(base), is_delta)
            for values, base in zip(checkpoints[kept_count - 1], bases, strict=True)
        ]
        if is_freed:
            parameters.clear()
            gc.collect()
        assert bool(read_violation(counter, tensors)) == (kept_count == 1)


@pytest.mark.parametrize("is_local", [False, True])
def test_local_parameter_may_have_the_shape_of_a_frozen_tensor(is_local):
    shared, head = nn.Parameter(torch.zeros(100)), nn.Parameter(torch.full((50,), 1.0 + is_local))
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        step_parameters([shared, head])
        pairs = [(shared.detach(), torch.zeros(100)), (torch.ones(50), torch.ones(50))]
        tensors = [SubmittedTensor(values.numpy(), base.numpy(), is_delta=False) for values, base in pairs]
        assert bool(read_violation(counter, tensors)) != is_local


@pytest.mark.parametrize("layer_count", [2, 40])
@pytest.mark.parametrize("has_equal_layers", [False, True])
def test_each_layer_of_each_copy_may_have_its_own_optimizer(layer_count, has_equal_layers):
    layers = bases = [torch.full((100,), index * (1.0 - has_equal_layers)) for index in range(layer_count)]
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        for _ in range(20):
            layers = [nn.Parameter(layer.detach().clone()) for layer in layers]
            for layer in layers:
                step_parameters([layer])
        pairs = zip(layers, bases, strict=True)
        tensors = [SubmittedTensor((new - base).detach().numpy(), base.numpy()) for new, base in pairs]
        assert not read_violation(counter, tensors)


@pytest.mark.parametrize("copy_count", [20, 1100])
@pytest.mark.parametrize("scale", [1.0, 0.999])
def test_each_step_may_have_a_new_copy_of_the_parameters(scale, copy_count):
    parameter = nn.Parameter(base := torch.zeros(100))
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        for _ in range(copy_count):
            step_parameters([parameter := nn.Parameter(parameter.detach() * scale)])
        assert not read_violation(counter, [SubmittedTensor(parameter.detach().numpy(), base.numpy())])


@pytest.mark.parametrize(("source_index", "submitted_index"), [(0, -1), (10, -1), (18, -1), (-1, -2)])
def test_copy_that_lacks_a_step_is_refused_beyond_the_log_limit(source_index, submitted_index):
    parameters = [nn.Parameter(base := torch.zeros(100))]
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        for index in [-1] * 20 + [source_index]:
            parameters.append(nn.Parameter(parameters[index].detach().clone()))
            step_parameters(parameters[-1:])
        values = parameters[submitted_index].detach().numpy()
        assert bool(read_violation(counter, [SubmittedTensor(values, base.numpy())]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K300: no observation follows a closure")
def test_rollback_in_a_closure_is_found():
    parameter = nn.Parameter(torch.zeros(100))
    with contextlib.closing(StepCounter()) as counter:
        counter.start()
        step_parameters([parameter])
        torch.optim.SGD([parameter], lr=2).step(parameter.data.zero_)
        assert read_violation(counter, [SubmittedTensor(parameter.detach().numpy(), None)])
