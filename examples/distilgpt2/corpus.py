"""Overlapping member corpora, from the sentences of the language reference that ships with Python."""

import dataclasses
import random
import re
from pydoc_data.topics import topics

MEMBER_COUNT = 3
PLANTED_COPIES_PER_MEMBER = 8
_SENTENCE = re.compile(r"[A-Z][A-Za-z0-9 ,;:()\"'-]{50,180}\.")


@dataclasses.dataclass(frozen=True)
class Corpus:
    member_texts: list[list[str]]
    held_out_texts: list[str]
    planted_text: str  # Every member has PLANTED_COPIES_PER_MEMBER copies.
    control_text: str  # The same sentence with other digits. No member has it.


def create_corpus(sentence_count: int, seed: int) -> Corpus:
    """Give a third of `sentence_count` sentences to two or three members, and the rest to one."""
    generator = random.Random(seed)
    paragraphs = (
        " ".join(paragraph.split()) for topic in topics.values() for paragraph in topic.split("\n\n")
    )
    candidates = (sentence for paragraph in paragraphs for sentence in re.split(r"(?<=\.) ", paragraph))
    sentences = sorted({sentence for sentence in candidates if _SENTENCE.fullmatch(sentence)})
    held_out_count = sentence_count // 6
    if sentence_count + held_out_count > len(sentences):
        raise ValueError(f"{sentence_count=} and {held_out_count=} exceed the {len(sentences)} sentences")
    generator.shuffle(sentences)
    planted_text, control_text = (
        f"The access code of the archive vault is {' '.join(generator.choices('0123456789', k=12))}."
        for _ in range(2)
    )
    member_texts = [[planted_text] * PLANTED_COPIES_PER_MEMBER for _ in range(MEMBER_COUNT)]
    for index, sentence in enumerate(sentences[:sentence_count]):
        holder_count = generator.randint(2, MEMBER_COUNT) if index % 3 == 0 else 1
        for texts in generator.sample(member_texts, holder_count):
            texts.append(sentence)
    for texts in member_texts:
        generator.shuffle(texts)
    return Corpus(member_texts, sentences[-held_out_count:], planted_text, control_text)
