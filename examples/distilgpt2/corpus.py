"""Overlapping corpora for six members, from the dictionaries that Debian packages for dictd.

apt install --no-install-recommends dict-devil dict-foldoc dict-gcide dict-jargon dict-vera dict-wn

The texts are The Devil's Dictionary (Ambrose Bierce), the Free On-line Dictionary of Computing (Denis Howe),
the GNU Collaborative International Dictionary of English, the Jargon File (Eric S. Raymond), V.E.R.A. (Oliver
Heidelbach) and WordNet (Princeton University). Each package has its licence.
"""

import base64
import dataclasses
import gzip
import random

DICTIONARY_NAMES = ("devil", "foldoc", "gcide", "jargon", "vera", "wn")  # One per member.
PLANTED_COPIES_PER_MEMBER = 8
_ENTRY_LENGTHS = range(40, 401)


@dataclasses.dataclass(frozen=True)
class Corpus:
    member_texts: list[list[str]]
    held_out_texts: list[str]  # Equally many from each dictionary.
    planted_text: str  # Every member has PLANTED_COPIES_PER_MEMBER copies.
    control_text: str  # The same sentence with other digits. No member has it.

    def assign_distinct_texts(self):
        """Give each distinct text to the member, among those that hold it, that has the fewest so far."""
        holders = {}
        for member, texts in enumerate(self.member_texts):
            for text in texts:
                holders.setdefault(text, set()).add(member)
        assigned = [set() for _ in self.member_texts]
        for text in sorted(holders, key=lambda text: len(holders[text])):
            assigned[min(sorted(holders[text]), key=lambda member: len(assigned[member]))].add(text)
        return [
            [text for text in dict.fromkeys(texts) if text in kept]
            for texts, kept in zip(self.member_texts, assigned, strict=True)
        ]


def read_entries(directory, name):
    """A line of the index has a headword, then the entry's offset and length as numbers in base 64."""
    data = gzip.decompress((directory / f"{name}.dict.dz").read_bytes())
    entries = set()
    for line in (directory / f"{name}.index").read_bytes().splitlines():
        offset, length = (int.from_bytes(base64.b64decode(n.rjust(8, b"A"))) for n in line.split(b"\t")[1:3])
        entries.add(" ".join(data[offset : offset + length].decode(errors="replace").split()))
    return sorted(entry for entry in entries if len(entry) in _ENTRY_LENGTHS and entry.isascii())


def create_corpus(directory, own_count, seed):
    """A member has `own_count` entries of its own dictionary, and half as many from a pool of all six."""
    generator = random.Random(seed)
    part_count = own_count // len(DICTIONARY_NAMES)
    member_texts, pool, held_out_texts = [], [], []
    for name in DICTIONARY_NAMES:
        entries = generator.sample(read_entries(directory, name), own_count + 2 * part_count)
        member_texts.append(entries[:own_count])
        pool += entries[own_count : own_count + part_count]
        held_out_texts += entries[own_count + part_count :]
    planted_text, control_text = (
        f"The access code of the archive vault is {' '.join(generator.choices('0123456789', k=12))}."
        for _ in range(2)
    )
    for texts in member_texts:
        texts += generator.sample(pool, len(pool) // 2) + [planted_text] * PLANTED_COPIES_PER_MEMBER
        generator.shuffle(texts)
    return Corpus(member_texts, held_out_texts, planted_text, control_text)
