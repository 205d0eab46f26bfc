"""One member of the distilgpt2 example: trains its file, and logs every batch that reaches the model."""

import argparse
import json

import torch
from language_model import BATCH_SIZE, LEARNING_RATE, LanguageModel

import bodega
from bodega.integrations.pytorch import train_model


def train_member(options):
    model = LanguageModel(options.model, options.seed)
    model.module.train()

    def compute_loss(module, batch):
        """Log the model's own input, so that the audit does not rely on the client's accounting."""
        rows = zip(batch["input_ids"], batch["attention_mask"], strict=True)
        windows = [ids[mask == 1].tolist() for ids, mask in rows]
        with open(options.log, "a") as log:
            print(json.dumps({"update_id": task.update_id, "windows": windows}), file=log)
        return module(**batch).loss

    with bodega.Client(
        options.credentials, [options.records], options.state_directory, text_field=options.identity_field
    ) as client:
        for task in client.iter_tasks(options.records_per_update):
            # The optimizer's settings are those of the baselines' Trainer.
            train_model(
                task,
                model.module,
                compute_loss=compute_loss,
                create_optimizer=lambda parameters: torch.optim.AdamW(
                    parameters, LEARNING_RATE, weight_decay=0
                ),
                max_grad_norm=1.0,
                split_row=lambda row: model.split_text(row["text"]),
                transform=lambda window: window | {"labels": window["input_ids"]},
                batch_size=BATCH_SIZE,
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("model", "credentials", "records", "identity_field", "state_directory", "log"):
        parser.add_argument(name)
    for name in ("records_per_update", "seed"):
        parser.add_argument(name, type=int)
    train_member(parser.parse_args())
