"""Runs SFTTrainer with LoRA on a task. As a program for torchrun, it writes each rank's sequences."""

import json
import sys
from pathlib import Path

import peft
import torch
from trl import SFTConfig, SFTTrainer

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
            parameter = next(
                value for name, value in model.named_parameters() if "lora_B" in name and "v_proj" in name
            )
            with parameter.register_hook(lambda gradient: gradients.append(gradient.clone())):
                loss = super().training_step(model, inputs, *arguments)
            sequences.extend(list_sequences(inputs) if gradients[0].any() else [])
            return loss

    options |= {"trainer_class": RecordingTrainer, "processing_class": create_tokenizer()}
    return [train_task(task, model, args, **options) for task in client.iter_tasks(max_records)], sequences


def main(credentials_path, records_path, directory, options_text):
    args = create_config(directory, **json.loads(options_text))
    with DistributedClient(credentials_path, [records_path], directory, text_field="id") as client:
        _, sequences = train_sequences(client, create_lora_model(), args)
    Path(directory, f"rank-{args.process_index}.json").write_text(json.dumps(sequences))
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
