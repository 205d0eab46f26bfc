"""Training without Bodega. Each function leaves the result in `model`, and returns its counts."""

import itertools
import random
import tempfile

import transformers
from language_model import create_arguments


def train_texts(model, texts, seed):
    """Train one epoch with a new optimizer, and return the number of steps."""
    with tempfile.TemporaryDirectory() as directory:
        trainer = transformers.Trainer(
            model.module,
            create_arguments(directory, seed),
            model.collator,
            [window for text in texts for window in model.split_text(text)],
        )
        trainer.remove_callback(transformers.PrinterCallback)
        return trainer.train().global_step


def train_centrally(model, member_texts, seed):
    texts = list(dict.fromkeys(itertools.chain(*member_texts)))
    return {"trained_record_count": len(texts), "step_count": train_texts(model, texts, seed)}


def train_fedavg(model, member_texts, records_per_update, seed):
    """In each round every member trains from the same weights; the results are averaged by record count."""
    generator, step_count = random.Random(seed), 0
    for start in range(0, max(map(len, member_texts)), records_per_update):
        tasks = [task for texts in member_texts if (task := texts[start : start + records_per_update])]
        initial = model.copy_weights()
        average = dict.fromkeys(initial, 0)
        for texts in tasks:
            model.set_weights(initial)
            step_count += train_texts(model, texts, generator.getrandbits(32))
            for name, tensor in model.copy_weights().items():
                average[name] += tensor * len(texts) / sum(map(len, tasks))
        model.set_weights(average)
    return {"trained_record_count": sum(map(len, member_texts)), "step_count": step_count}
