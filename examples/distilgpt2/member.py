"""One member of the distilgpt2 example: trains its file, and logs every batch that reaches the model."""

import argparse
import json
import tempfile

import torch
import transformers
from peft import LoraConfig, get_peft_model

import bodega
from bodega.integrations.huggingface import train_task

BATCH_SIZE = 8
RECORDS_PER_UPDATE = 64


def create_model(model_name):
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    tokenizer = transformers.AutoTokenizer.from_pretrained(model_name, clean_up_tokenization_spaces=False)
    tokenizer.pad_token = tokenizer.eos_token
    config = LoraConfig(
        r=16, lora_alpha=32, target_modules="all-linear", fan_in_fan_out=True, task_type="CAUSAL_LM"
    )
    return get_peft_model(transformers.AutoModelForCausalLM.from_pretrained(model_name), config), tokenizer


def train_member(options, output_directory):
    model, tokenizer = create_model(options.model)
    collator = transformers.DataCollatorForLanguageModeling(tokenizer, mlm=False)
    args = transformers.TrainingArguments(
        output_directory,
        num_train_epochs=1,
        per_device_train_batch_size=BATCH_SIZE,
        learning_rate=1e-3,
        lr_scheduler_type="constant",
        save_strategy="no",
        use_cpu=True,
        disable_tqdm=True,
    )

    def log_batch(_module, _args, inputs):
        """Decode the model's own input, so that the log does not rely on the client's accounting."""
        texts = tokenizer.batch_decode(inputs["input_ids"], skip_special_tokens=True)
        with open(options.log, "a") as log:
            print(json.dumps({"update_id": task.update_id, "texts": texts}), file=log)

    model.register_forward_pre_hook(log_batch, with_kwargs=True)
    with bodega.Client(
        options.credentials, [options.records], options.state_directory, text_field=options.identity_field
    ) as client:
        for task in client.iter_tasks(RECORDS_PER_UPDATE):
            train_task(task, model, args, lambda row: tokenizer(row["text"]), data_collator=collator)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("model", "credentials", "records", "identity_field", "state_directory", "log"):
        parser.add_argument(name)
    torch.set_num_threads(1)  # The members share one machine.
    with tempfile.TemporaryDirectory() as directory:
        train_member(parser.parse_args(), directory)
