"""Fine-tunes distilgpt2 with LoRA across six members, and compares that with other ways to train.

Prints one line of JSON per run. corpus.py says which Debian packages have the texts.
"""

import argparse
import json
from pathlib import Path

from baselines import train_centrally, train_fedavg
from collective import train_collectively
from corpus import DICTIONARY_NAMES, create_corpus
from language_model import LanguageModel

RUN_NAMES = ("initial", "bodega", "not-deduplicated", "fedavg", "centralized", *DICTIONARY_NAMES)


def train_model(name, model, corpus, options):
    distinct_texts = corpus.assign_distinct_texts()
    match name:
        case "initial":
            return {}
        case "bodega":
            return train_collectively(model, corpus.member_texts, options, deduplicate=True)
        case "not-deduplicated":  # As many records as with deduplication, and so about as many steps.
            pairs = zip(corpus.member_texts, distinct_texts, strict=True)
            member_texts = [texts[: len(distinct)] for texts, distinct in pairs]
            return train_collectively(model, member_texts, options, deduplicate=False)
        case "fedavg":
            return train_fedavg(model, distinct_texts, options.records_per_update, options.seed)
        case "centralized":
            return train_centrally(model, corpus.member_texts, options.seed)
        case _:  # The member that has this dictionary, alone.
            return train_centrally(model, [corpus.member_texts[DICTIONARY_NAMES.index(name)]], options.seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", nargs="+", choices=RUN_NAMES, default=RUN_NAMES)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--dictionary-directory", type=Path, default="/usr/share/dictd")
    parser.add_argument("--own-record-count", type=int, default=300, help="per member")
    parser.add_argument("--records-per-update", type=int, default=32)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    corpus = create_corpus(options.dictionary_directory, options.own_record_count, options.seed)
    for name in options.runs:
        model = LanguageModel(options.model, options.seed)
        counts = train_model(name, model, corpus, options)
        print(
            json.dumps({"run": name, "seed": options.seed} | counts | model.compute_losses(corpus)),
            flush=True,
        )


if __name__ == "__main__":
    main()
