"""Runs SFTTrainer with LoRA on a task. As a program for torchrun, it writes each rank's sequences."""

import contextlib
import json
import sys
from pathlib import Path

import peft
import pytest
import torch
from accelerate import DistributedType
from torch.distributed.fsdp import FSDPModule, fully_shard
from trl import SFTConfig, SFTTrainer

import bodega
from bodega.integrations.huggingface import train_task
from bodega.integrations.pytorch import DistributedClient
from tests.integrations.chat_model import create_chat_model, create_tokenizer, list_sequences


def create_lora_model():
    return peft.get_peft_model(create_chat_model(), peft.LoraConfig(r=2, task_type="CAUSAL_LM"))


def create_config(directory, **options):
    defaults = {"num_train_epochs": 1, "per_device_train_batch_size": 2, "gradient_accumulation_steps": 2}
    defaults |= {"use_cpu": True, "bf16": False, "save_strategy": "no", "disable_tqdm": True}
    return SFTConfig(str(directory), **defaults | options)


def train_sequences(client, model, args, max_records=5, **options):
    """Return the results of all tasks, and the sequences of the batches that have added a gradient."""
    sequences = []

    class RecordingTrainer(SFTTrainer):
        def training_step(self, model, inputs, *arguments):
            gradients = []
            layer = next(
                value for name, value in model.named_modules() if name.endswith("v_proj.lora_B.default")
            )
            with contextlib.ExitStack() as hooks:

                def hook_weight(layer, _):
                    """FSDP2 has replaced the weight by now."""
                    hooks.enter_context(
                        layer.weight.register_hook(lambda value: gradients.append(value.clone()))
                    )

                hooks.enter_context(layer.register_forward_pre_hook(hook_weight))
                loss = super().training_step(model, inputs, *arguments)
            sequences.extend(list_sequences(inputs) if gradients[0].any() else [])
            return loss

    options.setdefault("transform", dict)  # The clients' text_field is usually an identifier.
    options |= {"trainer_class": RecordingTrainer, "processing_class": create_tokenizer()}
    return [train_task(task, model, args, **options) for task in client.iter_tasks(max_records)], sequences


def shard_model(model):
    for layer in model.get_decoder().layers:
        fully_shard(layer)
    return fully_shard(model)


def main(credentials_path, records_path, directory, options_text, parallelism):
    args, model = create_config(directory, **json.loads(options_text)), create_lora_model()
    if parallelism == "accelerate":  # Accelerate ignores its FSDP settings for the type MULTI_CPU.
        args.distributed_state.distributed_type = DistributedType.MULTI_GPU
    with DistributedClient(credentials_path, [records_path], directory, text_field="id") as client:
        if parallelism == "fully_shard":
            other_base = create_lora_model()
            other_base.get_output_embeddings().weight.data[-1, -1] += 1  # In the last rank's shard.
            with pytest.raises(bodega.InputError, match=r"frozen tensors differ.*lm_head"):
                train_sequences(client, shard_model(other_base), args)
            shard_model(model)
        options = {}
        if parallelism == "unequal_inputs":
            args.seed += args.process_index
            options["formatting_func"] = lambda row: row["text"] + "#" * 20 * args.process_index
        _, sequences = train_sequences(client, model, args, **options)
    assert isinstance(model, FSDPModule) == (parallelism in ("fully_shard", "accelerate"))
    Path(directory, f"rank-{args.process_index}.json").write_text(json.dumps(sequences))
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
