"""Each part of a concatenated text file may start with a byte-order mark of its own."""

import codecs

BYTE_ORDER_MARK = "\ufeff"
# Earlier identity versions kept some marks in the text. Removing them in such a run would give a record
# that is already done a second tag, so the record is invalid there.
MARK_REMOVAL_IDENTITY_VERSION = 3
IGNORED_MARK_IDENTITY_VERSION = 4  # Only this version ignores a field's leading U+FEFF in every format.
RETAINED_MARK_REASON = (
    "the record follows a byte-order mark, which the release that created this run tagged as text; skip the "
    "record if this file has already been trained in the run, and otherwise remove the mark"
)

SEPARATE_FILES_HINT = "pass concatenated files separately"
UTF8_PART_REASON = (
    f"a byte-order mark starts a UTF-8 part, which contradicts --encoding; {SEPARATE_FILES_HINT}"
)


def describe_inner_mark(declaration: str | None) -> str:
    """`declaration` tells how to declare the mark to be text. It is None if the mark cannot be text."""
    reason = "a byte-order mark inside the line may start an appended part"
    if declaration is None:
        return f"{reason}; end each part with a line break, or {SEPARATE_FILES_HINT}"
    return (
        f"{reason}. If the mark is text, or this file has already been trained in the run, {declaration}; "
        f"otherwise end each part with a line break, or {SEPARATE_FILES_HINT}"
    )


def describe_leading_mark(declaration: str) -> str:
    return (
        "the record follows U+FEFF, which this run tags as text in other columns and formats. If it is the "
        "byte-order mark of an appended part, or this file has already been trained in the run, "
        f"{declaration}; otherwise quote the value, or export the table as JSON Lines"
    )


def list_misread_marks(encoding: str) -> tuple[str, ...]:
    """Return the text that the mark of UTF-8 becomes in another `encoding`, for `str.startswith`."""
    text = codecs.BOM_UTF8.decode(encoding, "replace")
    return () if text in ("", BYTE_ORDER_MARK) or "\ufffd" in text else (text,)
