"""One member of the distilgpt2 example: trains its file, and logs every batch that reaches the model."""

import argparse
import json
import tempfile

from language_model import LanguageModel, create_arguments

import bodega
from bodega.integrations.huggingface import train_task


def train_member(options, output_directory):
    model = LanguageModel(options.model, options.seed)
    args = create_arguments(output_directory, options.seed)

    def log_batch(_module, _args, inputs):
        """Log the model's own input, so that the audit does not rely on the client's accounting."""
        rows = zip(inputs["input_ids"], inputs["attention_mask"], strict=True)
        windows = [ids[mask == 1].tolist() for ids, mask in rows]
        with open(options.log, "a") as log:
            print(json.dumps({"update_id": task.update_id, "windows": windows}), file=log)

    def split_row(row):
        return model.split_text(row["text"])

    model.module.register_forward_pre_hook(log_batch, with_kwargs=True)
    with bodega.Client(
        options.credentials, [options.records], options.state_directory, text_field=options.identity_field
    ) as client:
        for task in client.iter_tasks(options.records_per_update):
            train_task(task, model.module, args, split_row=split_row, data_collator=model.collator)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("model", "credentials", "records", "identity_field", "state_directory", "log"):
        parser.add_argument(name)
    for name in ("records_per_update", "seed"):
        parser.add_argument(name, type=int)
    with tempfile.TemporaryDirectory() as directory:
        train_member(parser.parse_args(), directory)
