"""Random prose for the tests of passages."""

import random
import string


def create_words(generator, word_count):
    lengths = (generator.randint(5, 9) for _ in range(word_count))
    return " ".join("".join(generator.choices(string.ascii_lowercase, k=length)) for length in lengths)


def create_sentence(generator, word_count=12):
    return create_words(generator, word_count).capitalize() + generator.choice(".?!")


def create_documents(seed, document_count, min_sentence_count, max_sentence_count):
    """Each sentence is a passage that occurs nowhere else."""
    generator = random.Random(seed)
    counts = [generator.randint(min_sentence_count, max_sentence_count) for _ in range(document_count)]
    return [" ".join(create_sentence(generator) for _ in range(count)) for count in counts]
