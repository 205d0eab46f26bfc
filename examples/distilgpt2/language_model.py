"""The model, training arguments and evaluation that the members and the baselines share."""

import torch
import transformers
from peft import LoraConfig, get_peft_model

BATCH_SIZE = 8
LEARNING_RATE = 1e-3
WINDOW_TOKEN_COUNT = 64


class LanguageModel:
    def __init__(self, name, seed):
        torch.set_num_threads(1)  # The members share one machine.
        transformers.logging.set_verbosity_error()
        transformers.logging.disable_progress_bar()
        transformers.set_seed(seed)
        self.tokenizer = transformers.AutoTokenizer.from_pretrained(name)
        self.tokenizer.pad_token = self.tokenizer.eos_token
        self.collator = transformers.DataCollatorForLanguageModeling(self.tokenizer, mlm=False)
        config = LoraConfig(
            r=16, lora_alpha=32, target_modules="all-linear", fan_in_fan_out=True, task_type="CAUSAL_LM"
        )
        base_model = transformers.AutoModelForCausalLM.from_pretrained(name, dtype=torch.bfloat16)
        self.module = get_peft_model(base_model, config)  # The adapter is in float32.

    def split_text(self, text):
        """Windows overlap by one token, so that each token but the first is predicted once."""
        ids = self.tokenizer(text)["input_ids"]
        starts = range(0, len(ids) - 1, WINDOW_TOKEN_COUNT - 1)
        return [{"input_ids": ids[start : start + WINDOW_TOKEN_COUNT]} for start in starts]

    def copy_weights(self):
        parameters = self.module.named_parameters()
        return {name: tensor.detach().clone() for name, tensor in parameters if tensor.requires_grad}

    def set_weights(self, weights):
        self.module.load_state_dict(weights, strict=False)

    def compute_loss(self, texts):
        """Return the mean loss per token, in nats."""
        self.module.eval()
        windows = [torch.tensor([window["input_ids"]]) for text in texts for window in self.split_text(text)]
        with torch.no_grad():
            total = sum(self.module(ids, labels=ids).loss.item() * (ids.numel() - 1) for ids in windows)
        return round(total / sum(ids.numel() - 1 for ids in windows), 3)

    def compute_losses(self, corpus):
        return {
            "held_out_loss": self.compute_loss(corpus.held_out_texts),
            "planted_loss": self.compute_loss([corpus.planted_text]),
            "control_loss": self.compute_loss([corpus.control_text]),
        }


def create_arguments(output_directory, seed):
    return transformers.TrainingArguments(
        output_directory,
        num_train_epochs=1,
        per_device_train_batch_size=BATCH_SIZE,
        learning_rate=LEARNING_RATE,
        lr_scheduler_type="constant",
        save_strategy="no",
        use_cpu=True,
        disable_tqdm=True,
        seed=seed,
    )
