"""The rules of a record's identity that depend on the run: on its identity version, and on its recipe."""

import array
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec

from bodega.client.sources.byte_order_marks import BYTE_ORDER_MARK, IGNORED_MARK_IDENTITY_VERSION
from bodega.client.sources.identity import STRUCTURE_PREFIX, InvalidRecordError, encode_row
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.recipe_rows import (
    TEMPLATE_FIELDS,
    check_renamed_fields,
    check_row_form,
    check_serialized_messages,
    has_chats,
    has_tagged_variables,
    read_template_variables,
)
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import TEMPLATE_VARIABLES_IDENTITY_VERSION, Normalization
from bodega.tagging.normalization import normalize_text

_ENCODED_MARK = BYTE_ORDER_MARK.encode()
PLAIN_TEXT_REASON = (
    "a run with granularity passage needs one field of plain text, because cutting passages out of a chat or "
    "a pair would separate answers from their questions"
)


class RunIdentityRules:
    def __init__(self, options: SourceOptions, normalization: Normalization, identity_version: int) -> None:
        if normalization == Normalization.PASSAGES and len(options.field_paths) > 1:
            raise InputError(
                f"text_field={list(options.field_paths)} has several fields; {PLAIN_TEXT_REASON}"
            )
        self._paths = options.field_paths
        self._recipe = options.recipe
        self._normalization = normalization
        self._identity_version = identity_version
        self._has_tagged_variables = has_tagged_variables(options, identity_version)
        self._variable_hashes: dict[int, int] = {}  # By the hash of a chat whose tag does not cover them.
        self._plain_hashes = array.array(
            "q"
        )  # Replaces that dict, in 8 bytes each, until a row has variables.

    def apply_rules(self, identities: list[bytes], rows: Iterable[Any] | None) -> list[bytes]:
        """Return the bytes to tag for the results of `encode_row`, or raise InvalidRecordError.

        `rows` is None for plain text, and is consumed only in a run with a recipe.
        """
        if self._normalization == Normalization.PASSAGES and max(identities, default=b"") >= STRUCTURE_PREFIX:
            raise InvalidRecordError(f"field {self._paths[0]!r} is a list or an object; {PLAIN_TEXT_REASON}")
        if self._identity_version == IGNORED_MARK_IDENTITY_VERSION:
            data = b"".join(identities)
            if _ENCODED_MARK[0] in data and _ENCODED_MARK in data:  # The search for one byte is far faster.
                identities = list(map(self._remove_leading_marks, identities))
        if self._recipe is None:
            return identities
        if rows is None:
            for identity in identities:
                check_serialized_messages([identity.decode()], self._paths, self._recipe)
            return identities
        for row in (rows := list(rows)):
            check_row_form(row, self._paths, self._recipe)
            if self._recipe.is_training and self._paths != self._recipe.field_paths:
                check_renamed_fields(row, self._paths, self._recipe.field_paths, self._normalization)
        return list(map(self._add_template_variables, identities, rows))

    def _remove_leading_marks(self, identity: bytes) -> bytes:
        """At the start of a line or of a table's row, U+FEFF cannot be told from a byte-order mark."""
        if identity.startswith(_ENCODED_MARK):
            return self._strip_text(identity.decode()).encode()
        if len(self._paths) == 1 or _ENCODED_MARK not in identity:
            return identity
        values = [
            self._strip_text(msgspec.json.decode(value)) if bytes(value).startswith(b'"') else value
            for value in msgspec.json.decode(identity.removeprefix(STRUCTURE_PREFIX), type=list[msgspec.Raw])
        ]
        return STRUCTURE_PREFIX + msgspec.json.encode(values)

    def _strip_text(self, text: str) -> str:
        while text.startswith(BYTE_ORDER_MARK):
            text = normalize_text(text.lstrip(BYTE_ORDER_MARK), self._normalization)
        return text

    def _add_template_variables(self, identity: bytes, row: Mapping[str, Any]) -> bytes:
        is_tagged = self._has_tagged_variables
        if not (is_tagged or (self._recipe and self._recipe.is_training)):
            return identity
        suffix = b""
        has_fields = any(name in row for name in TEMPLATE_FIELDS) and has_chats(row, self._paths)
        if has_fields and (variables := read_template_variables(row)):
            encoded = encode_row({"variables": variables}, ["variables"], self._normalization)
            suffix = b"\n" + encoded.removeprefix(STRUCTURE_PREFIX)  # Canonical JSON has no raw line feed.
        if is_tagged:
            return identity + suffix
        if identity.startswith(STRUCTURE_PREFIX) and not self._record_variables(identity, suffix):
            raise InvalidRecordError(
                "an earlier record has the same messages with other tools or chat_template_kwargs, which "
                "this run does not tag, so this one would be skipped as a duplicate; train such records in "
                f"a run of identity version {TEMPLATE_VARIABLES_IDENTITY_VERSION} (docs/exclusions.md)"
            )
        return identity

    def _record_variables(self, identity: bytes, suffix: bytes) -> bool:
        """Return whether the first row with `identity` had the variables that `suffix` encodes."""
        if not (suffix or self._variable_hashes):
            self._plain_hashes.append(hash(identity))
            return True
        if not self._variable_hashes:
            self._variable_hashes = dict.fromkeys(self._plain_hashes, hash(b""))
            del self._plain_hashes[:]
        return self._variable_hashes.setdefault(hash(identity), hash(suffix)) == hash(suffix)
