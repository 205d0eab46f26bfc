"""Random prose for the tests of passages."""

import string


def create_words(generator, word_count):
    lengths = (generator.randint(5, 9) for _ in range(word_count))
    return " ".join("".join(generator.choices(string.ascii_lowercase, k=length)) for length in lengths)


def create_sentence(generator, word_count=12):
    return create_words(generator, word_count).capitalize() + generator.choice(".?!")
