"""Reads the graph of a running backward pass. Autograd numbers the nodes that a thread creates."""

import sys
from typing import Any

import torch

from bodega.client.optimizer_steps import iter_frames

# They belong to a parameter. Autocast shares the second among the batches.
_PARAMETER_NODE_NAME, _CAST_NODE_NAME = "torch::autograd::AccumulateGrad", "ToCopyBackward0"


def get_node_count() -> int:
    return int(torch._C._autograd._get_sequence_nr())


def get_compilation_count() -> int:
    """`torch.compile` creates nodes while it traces a function."""
    module = sys.modules.get("torch._dynamo.utils")
    return int(module.counters["stats"]["unique_graphs"]) if module else 0


def list_roots(thread_id: int) -> list[Any]:
    """Return the nodes from which the thread's backward pass started.

    A hook runs on a device's thread, and reentrant checkpointing nests passes in the outermost one.
    """
    engine_code = torch.autograd.graph._engine_run_backward.__code__
    frames = iter_frames(sys._current_frames().get(thread_id))
    calls = [frame for frame in frames if frame.f_code is engine_code]
    outputs = calls[-1].f_locals["t_outputs"] if calls else ()
    return [output.grad_fn for output in outputs if getattr(output, "grad_fn", None)]


def list_nodes(roots: list[Any]) -> list[Any]:
    nodes, visited = list(roots), {None, *roots}
    for node in nodes:
        nodes += (children := {child for child, _ in node.next_functions} - visited)
        visited |= children
    return [
        node for node in nodes if node in roots or node.name() not in (_PARAMETER_NODE_NAME, _CAST_NODE_NAME)
    ]


def uses_parameter(node: Any) -> bool:
    return any(
        child.name() == _PARAMETER_NODE_NAME or (child.name() == _CAST_NODE_NAME and uses_parameter(child))
        for child, _ in node.next_functions
        if child is not None
    )
