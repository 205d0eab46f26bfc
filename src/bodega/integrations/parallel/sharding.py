"""Models whose parameters FSDP2 (`fully_shard`) has divided among the ranks. See journal/sharded-members.md.

Shards travel over the task's own process group, on the host and one tensor at a time. Only rank 0 ever has a
whole tensor, and no device does.
"""

import sys
from collections.abc import Callable
from typing import Any, TypeVar

import torch

from bodega.integrations.model.model_tensors import NamedTensors, TensorReader, hash_tensors
from bodega.integrations.parallel.distributed import Ranks
from bodega.protocol.errors import InputError

ResultT = TypeVar("ResultT")


def is_sharded(tensor: torch.Tensor) -> bool:
    module = sys.modules.get("torch.distributed.tensor")  # Some builds of PyTorch cannot import it.
    return module is not None and isinstance(tensor, module.DTensor)


def is_model_sharded(model: torch.nn.Module) -> bool:
    return bool(_list_fsdp_modules(model))


def get_local_tensor(tensor: Any) -> torch.Tensor:
    """Return this rank's shard of `tensor`, or `tensor` itself if it is not sharded."""
    return tensor.detach().to_local() if is_sharded(tensor) else tensor


def get_compute_device(model: torch.nn.Module) -> torch.device:
    """FSDP2 may keep its shards on the host, and compute on its mesh's current device."""
    parameter: Any = next(model.parameters())
    is_offloaded = is_sharded(parameter) and parameter.is_cpu
    return torch.device(parameter.device_mesh.device_type) if is_offloaded else parameter.device


def reshard_model(model: torch.nn.Module) -> None:
    """After a forward pass without a backward pass, `model.parameters()` yields temporary whole copies."""
    for module in _list_fsdp_modules(model):
        module.reshard()


def check_sharding(model: torch.nn.Module, rank_count: int) -> None:
    """Raise InputError unless `model` is whole, or FSDP2 alone shards it over the task's ranks."""
    for module_class in {base for module in model.modules() for base in type(module).__mro__}:
        wrapper_names = {"FullyShardedDataParallel": "FSDP1", "DeepSpeedEngine": "DeepSpeed"}
        if module_class.__name__ in wrapper_names:
            raise create_sharding_error(wrapper_names[module_class.__name__])
    fsdp_modules = _list_fsdp_modules(model)
    if any(module._get_fsdp_state()._training_state.name != "IDLE" for module in fsdp_modules):
        raise InputError(
            "an exception has interrupted a forward or backward pass of this FSDP2 model, so it may hold "
            "gradients of untrained records; create and shard the model again, or restart the ranks"
        )
    reshard_model(model)
    managed_ids = {id(parameter) for module in fsdp_modules for parameter in module.parameters()}
    for name, parameter in model.named_parameters():
        if hasattr(parameter, "ds_id"):
            raise create_sharding_error("DeepSpeed")
        if is_sharded(parameter):
            _check_placements(name, parameter, id(parameter) in managed_ids, rank_count)
        elif fsdp_modules and parameter.requires_grad:
            raise InputError(
                f"FSDP2 does not manage the trainable parameter {name!r}, so its gradient would lack the "
                "other ranks' records; call fully_shard on the whole model last, and after adding an adapter"
            )


def create_sharding_error(feature_name: str) -> InputError:
    return InputError(f"Bodega does not support {feature_name}; use DDP or FSDP2 (fully_shard)")


def distribute_tensor(ranks: Ranks, tensor: torch.Tensor, value: torch.Tensor | None) -> None:
    """Set each rank's `tensor`, or its shard of it, from `value`, which only rank 0 has."""
    if not is_sharded(tensor):
        ranks.broadcast_tensor(tensor, value)
    elif value is None:
        shard = get_local_tensor(tensor)
        shard.copy_(ranks.receive_tensor(shard, source_rank=0))
    else:
        for rank in range(1, ranks.count):
            ranks.send_tensor(_view_shard(value, tensor, rank), rank)
        get_local_tensor(tensor).copy_(_view_shard(value, tensor, 0))


def call_with_whole_tensors(
    ranks: Ranks, model: torch.nn.Module, function: Callable[[TensorReader], ResultT]
) -> ResultT:
    """Return `function(read_tensor)` of rank 0 on every rank. The others send the shards that it reads."""
    parameters = [parameter for parameter in model.parameters() if is_sharded(parameter)]
    indexes = {id(parameter): index for index, parameter in enumerate(parameters)}

    def read_tensor(tensor: torch.Tensor) -> torch.Tensor:
        if not is_sharded(tensor):
            return tensor.detach()
        ranks.call_on_first(lambda: indexes[id(tensor)])
        whole = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu")
        for rank in _list_source_ranks(tensor):
            shard = _view_shard(whole, tensor, rank)
            shard.copy_(ranks.receive_tensor(shard, rank) if rank else get_local_tensor(tensor))
        return whole

    def call_function() -> ResultT:
        try:
            return function(read_tensor)
        finally:
            ranks.call_on_first(lambda: None)

    while ranks.index and (index := ranks.call_on_first(lambda: 0)) is not None:
        if ranks.index in _list_source_ranks(parameters[index]):
            ranks.send_tensor(get_local_tensor(parameters[index]), 0)
    return ranks.call_on_first(call_function)


def are_replicas_equal(ranks: Ranks, tensors: NamedTensors) -> bool:
    """Return whether the ranks that have the same tensor, or the same shard of it, have equal values."""
    if ranks.count == 1:
        return True
    groups: dict[int | None, NamedTensors] = {None: {}}  # By shard index.
    for name, tensor in tensors.items():
        if not is_sharded(tensor):
            groups[None][name] = tensor
        elif len(_list_source_ranks(tensor)) < ranks.count:
            groups.setdefault(_get_shard_index(tensor, ranks.index), {})[name] = get_local_tensor(tensor)
    rank_hashes = ranks.call_on_all(lambda: {key: hash_tensors(group) for key, group in groups.items()})
    pairs = {pair for hashes in rank_hashes for pair in hashes.items()}
    return len(pairs) == len(dict(pairs))


def _list_fsdp_modules(model: torch.nn.Module) -> list[Any]:
    if (fsdp := sys.modules.get("torch.distributed.fsdp")) is None or not torch.distributed.is_initialized():
        return []
    return [module for module in model.modules() if isinstance(module, fsdp.FSDPModule)]


def _check_placements(name: str, parameter: Any, is_managed: bool, rank_count: int) -> None:
    placement_names = [type(placement).__name__ for placement in parameter.placements]
    if not is_managed:
        raise create_sharding_error(
            f"tensor or expert parallelism (no FSDP2 module within the model has {name!r})"
        )
    if placement_names not in (["Shard"], ["Replicate", "Shard"]):
        raise create_sharding_error(f"tensor or expert parallelism ({name!r} has {parameter.placements})")
    if (mesh_size := parameter.device_mesh.size()) != rank_count:
        raise InputError(
            f"FSDP2 averages the gradient of {name!r} over {mesh_size} ranks, but the task has {rank_count}; "
            "shard over all ranks, and take tasks from bodega.integrations.pytorch.DistributedClient"
        )


def _list_shard_ranks(tensor: Any, rank: int) -> list[int]:
    """Return the ranks that together with `rank` have one copy of `tensor`, in the order of their shards."""
    mesh = tensor.device_mesh.mesh
    return next(row for row in mesh.reshape(-1, mesh.shape[-1]).tolist() if rank in row)


def _list_source_ranks(tensor: torch.Tensor) -> list[int]:
    return _list_shard_ranks(tensor, 0)


def _get_shard_index(tensor: torch.Tensor, rank: int) -> int:
    return _list_shard_ranks(tensor, rank).index(rank)


def _view_shard(whole: torch.Tensor, tensor: Any, rank: int) -> torch.Tensor:
    """Return the part of `whole` that `rank` has of `tensor`. The last shards may be short or empty."""
    dimension, index = tensor.placements[-1].dim, _get_shard_index(tensor, rank)
    shards = whole.chunk(len(_list_shard_ranks(tensor, rank)), dimension)
    return shards[index] if index < len(shards) else whole.narrow(dimension, 0, 0)
