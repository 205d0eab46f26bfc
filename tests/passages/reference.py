"""The section "Passages" of docs/protocol.md in plain Python. It shares only the character table."""

import itertools
import re
from typing import NamedTuple

from bodega.client.passages import characters
from bodega.client.passages.sentences import ABBREVIATIONS, NON_FINAL_WORDS
from bodega.tagging.normalization import normalize_text

# One symbol per class, so that the rules are regular expressions: letter, mark, digit, symbol, space,
# line break, full stop, terminator, comma, dash, opening, closing, other punctuation.
CLASS_SYMBOLS = "LMDS n.!,-()p"
SIGNIFICANT = "LMDS"
WEAK, STRONG = 1, 2


class Text(NamedTuple):
    folded: str
    classes: str
    flags: list[int]


def fold_characters(text):
    table, expansions = characters.load_character_table()
    values = []
    for code_point in map(ord, normalize_text(text)):
        value = int(table[code_point])
        if value >> characters.CLASS_SHIFT == characters.EXPANSION:
            start = (value & characters.CODE_POINT_MASK) + 1
            values += expansions[start : start + expansions[start - 1]].tolist()
        elif not (code_point == 0x0307 and values and values[-1] & characters.CODE_POINT_MASK == ord("i")):
            values.append(value)
    folded = "".join(chr(value & characters.CODE_POINT_MASK) for value in values)
    for match in reversed(list(re.finditer("\r+(?=\n)", folded))):
        del values[match.start() : match.end()]
    folded = re.sub("\r+\n", "\n", folded)
    classes = "".join(CLASS_SYMBOLS[value >> characters.CLASS_SHIFT] for value in values)
    for match in re.finditer("[*#!\xac'\"\u2014-]", folded):
        index = match.start()
        before, after = "n" + classes[:index], classes[index + 1 : index + 2] or "n"
        following = folded[index + 1 : index + 2]
        if match[0] == "\xac":
            if before[-1] in "LM" and classes[index + 1 : index + 2] == "n":
                classes, folded = (text[:index] + "-" + text[index + 1 :] for text in (classes, folded))
            continue
        is_prime = before[-1] == "D" and (match[0] == '"' or following != "s")
        prime = "\u2033" if match[0] == '"' or following == "'" else "\u2032"
        quote = prime if is_prime else "'"
        written = {"'": quote, '"': quote, "\u2014": "-"}.get(match[0], match[0])
        folded = folded[:index] + written + folded[index + 1 :]
        word = folded[len(before.rstrip(SIGNIFICANT)) - 1 : index]
        is_number_sign = before[-1] == "D" and after in " ,."
        is_symbol = {
            "'": is_prime,
            '"': is_prime,
            "\u2014": is_number_sign,
            "-": is_number_sign
            or (before[-1] in "LM" and (after in ",." or (after == ")" and following not in "'\"")))
            or (after != "-" and re.fullmatch(r"([abcdfo])\1{0,2}", word)),
            "!": folded[index + 1 : index + 2] == "=",
            "#": before[-1] in "LMD" or after in "LMD",
            "*": folded[index + 1 : index + 2] == "="
            or (before[-1] in SIGNIFICANT and after in SIGNIFICANT)
            or (re.search(r"[LMDS)] +\Z", before) and after in " n"),
        }[match[0]]
        if is_symbol:
            classes = classes[:index] + "S" + classes[index + 1 :]
    return Text(folded, classes, values)


def classify_gap(text, start, end):
    gap, flags = text.classes[start:end], text.flags[start - 1] | text.flags[end]
    if "!" in gap or (flags & characters.IS_THAI and re.search("[ n]", gap)):
        return STRONG
    has_space, following = re.search("[ n]", gap), text.folded[end]
    is_footnote = not has_space and (
        following in "\u2020\u2021"
        or (text.classes[end] == "D" and (not following.isascii() or text.classes[start - 1] in "LM"))
    )
    stops = [
        index
        for index, symbol in enumerate(gap)
        if symbol == "."
        and "," not in gap[index:]
        and (index + 1 < len(gap) or flags & characters.IS_WIDE or is_footnote)
    ]
    if not stops:
        return WEAK if ":" in text.folded[start:end] and (has_space or flags & characters.IS_WIDE) else None
    if stops != [0] or gap.startswith(".."):
        return STRONG
    word_start = re.search(r"[LMDS](\.?[LMDS])*\Z", text.classes[:start]).start()
    indexes = [index for index in range(word_start, start) if text.classes[index] != "."]
    word = "".join(text.folded[index] for index in indexes)
    if re.search(r"[LM]-[ n]*\Z", text.classes[:word_start]) or any(
        text.flags[index] & characters.IS_UNSPACED for index in indexes
    ):
        return STRONG
    if word in NON_FINAL_WORDS:
        return None
    is_number = [text.classes[index] for index in indexes] == ["D", "D"]
    return WEAK if len(word) == 1 or is_number or word in ABBREVIATIONS else STRONG


def measure_width(classes):
    return len(classes) - classes.count("M")


def follows_heading(text, ends, line, heading_width):
    start = line.start() + len(line[0]) - len(line[0].lstrip(" "))
    end = next((index for index in range(start, line.end()) if ends.get(index) == STRONG), line.end())
    classes = text.classes[start:end].rstrip(" .!,-()p")
    for index, symbol in enumerate(classes):
        is_word_end = symbol == " " or text.flags[start + index] & characters.IS_UNSPACED
        if is_word_end and (word_width := measure_width(classes[:index])):
            return 4 * (heading_width + 1 + word_width) < 3 * measure_width(classes)
    return False


def has_number_sign(text, line):
    index = line.end() - len(line[0].lstrip(" "))
    return text.folded[index] == "#" and text.classes[index] == "p"


def find_label(text, start, end):
    """Return the index after the sentence's label, and the kind of that end."""
    before = re.search(r"[LMDS][^LMDS n]*\Z", text.classes[:start])
    is_attached = before and not text.flags[before.start()] & characters.IS_WIDE
    for gap in re.compile("[^LMDS]*[ n][^LMDS]*(?=[LMDS])").finditer(text.classes, start, end):
        label, last = re.sub("[^LMDS]", "", text.classes[start : gap.start()]), gap.start() - 1
        following, has_text = text.classes[gap.end()], re.search("[LD]", label)
        if "L" in label and len(label) > 4:
            return None
        if is_attached and "L" not in label:
            return gap.end(), STRONG
        is_pictograph = text.folded[last] >= "\u2500" and not text.flags[last] & characters.IS_CURRENCY
        is_bullet = not has_text and (following == "L" or is_pictograph or text.folded[last] == ">")
        if following in "LMD" and (is_bullet or (gap[0][0] == ")" and text.folded[gap.start()] != "'")):
            return gap.end(), WEAK
        if has_text:
            return None
    return None


def find_ends(text):
    """Return the kind of each end, by the index of the significant character after it."""
    ends = {}
    for gap in re.finditer("(?<=[LMDS])[^LMDS]+(?=[LMDS])", text.classes):
        if kind := classify_gap(text, *gap.span()):
            ends[gap.end()] = kind
    lines, heading_width, has_capital = list(re.finditer("(?:^|(?<=n))[^n]*", text.classes)), 0, False
    for line, next_line in itertools.pairwise(lines):
        if not (following := re.compile("[LMDS]").search(text.classes, line.end())):
            break
        if any(index in ends for index in range(*line.span())):
            heading_width, has_capital = 0, False
        heading_width = max(heading_width, measure_width(line[0]))
        has_capital |= any(flags & characters.WAS_CAPITAL for flags in text.flags[slice(*line.span())])
        is_continued = line[0].endswith("-") or (
            has_capital and text.flags[following.start()] & characters.WAS_SMALL
        )
        if not re.search("[LMD]", line[0]) or (
            re.search("[LMD]", next_line[0])
            and following.start() not in ends
            and (
                (not is_continued and follows_heading(text, ends, next_line, heading_width))
                or (has_number_sign(text, line) and not has_number_sign(text, next_line))
            )
        ):
            ends[following.start()] = STRONG
    first = len(re.match("[^LMDS]*", text.classes)[0])
    ends.pop(first, None)
    for start, end in itertools.pairwise([first, *sorted(ends), len(text.classes)]):
        while label := find_label(text, start, end):
            start, ends[label[0]] = label
    return ends


def fold_gap(text, start, end, is_sentence_start):
    gap, following = text.classes[start:end], text.classes[end]
    if not gap or (following not in "DS" and (is_sentence_start or text.classes[start - 1] != "S")):
        return ""
    if not is_sentence_start and text.classes[start - 1] in "DS" and following in "DS":
        are_digits = text.classes[start - 1] == following == "D"
        kept = ""
        for index in range(start, end):
            if text.classes[index] in " n":
                kept += " " * (are_digits and text.classes[index - 1] == ",")
            elif text.folded[index - 1 : index + 1] not in ("--", "''"):
                kept += text.folded[index]
        return kept or " " * are_digits
    follows_wide = end > 1 and text.flags[end - 2] & characters.IS_WIDE
    has_point = following == "D" and gap.endswith(".") and not gap.endswith("..") and not follows_wide
    has_sign = gap[: len(gap) - has_point].endswith("-") if is_sentence_start else "-" in gap
    has_bracket = (
        not is_sentence_start and following == "D" and gap[-1] == "(" and text.folded[end - 1] != "'"
    )
    return "(" * has_bracket + "-" * has_sign + "." * has_point


class Unit(NamedTuple):
    """One code point of the folded document."""

    text: str
    length: int = 1
    is_word_start: bool = False


def hash_units(units):
    value = 0x811C9DC5
    for unit in units[:12]:
        value = (value ^ ord(unit.text)) * 0x01000193 % 2**32
    return value


def find_cuts(units):
    positions = [0, *itertools.accumulate(unit.length for unit in units)]
    hashes = {
        index: hash_units(units[index : index + 12])
        for index, unit in enumerate(units)
        if positions[-1] > 512 and unit.is_word_start and 64 <= positions[index] <= positions[-1] - 64
    }
    return [
        index
        for index, value in hashes.items()
        if all(
            value < hashes[other]
            for other in range(index - 64, index + 65)
            if other != index and other in hashes and abs(positions[other] - positions[index]) <= 64
        )
    ]


def list_identities(document):
    text = fold_characters(document)
    ends, units, sentence_starts, weak_ends = find_ends(text), [], [0], set()
    for match in re.finditer("([^LMDS]*)([LMDS])", text.classes):
        start, index, gap = match.start(), match.start(2), match[1]
        if index in ends:
            sentence_starts.append(len(units))
            if ends[index] == WEAK:
                weak_ends.add(len(units))
        units += map(Unit, fold_gap(text, start, index, start == 0 or index in ends))
        is_word_start = text.flags[index] & characters.IS_UNSPACED or (
            re.search("[ n]", gap) and "-" not in gap if match[2] == "L" else re.fullmatch("[ n]+", gap)
        )
        length = 2 if text.flags[index] & characters.IS_WIDE else 1
        units.append(Unit(text.folded[index], length, bool(is_word_start)))
    starts = []
    for start, end in itertools.pairwise([*sentence_starts, len(units)]):
        starts += [start, *(start + cut for cut in find_cuts(units[start:end]))]
    identities = []
    for start, end in itertools.pairwise([*starts, len(units)]):
        low, high = start, end
        while sum(unit.length for unit in units[low:high]) < 40 and high - low < len(units):
            if high < len(units) and (end in weak_ends or low == 0):
                high += 1
            else:
                low -= 1
        parts = [
            "".join(unit.text for unit in part)
            for part in (units[low:start], units[start:end], units[end:high])
        ]
        identities.append(("\x1f".join(parts) if parts[0] or parts[2] else parts[1]).encode())
    return identities
