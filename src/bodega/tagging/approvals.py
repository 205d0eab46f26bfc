"""The members for which a separately operated key service evaluates (journal/key-approvals.md).

The registry's operator writes a key node's directory, so the file has a MAC under the tag key.
"""

import asyncio
import contextlib
import fcntl
import hashlib
import hmac
import logging
import os
import re
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bodega.protocol.config import CONFIG_FORMAT_VERSION
from bodega.protocol.errors import InputError, RequestRefusedError
from bodega.protocol.identity import KeyedPeer, Peer
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.paths import path_exists

logger = logging.getLogger(__name__)

APPROVALS_FILE_NAME = "approvals.toml"  # In the node's directory.
FINGERPRINT_PREFIX = "bodega-key-"
_FINGERPRINT_PATTERN = re.compile(rf"{FINGERPRINT_PREFIX}(\d{{1,16}})-[0-9a-f]{{32}}")
_RELOAD_SECONDS = 1.0
_RETRY_SECONDS = 2.0


class Approval(msgspec.Struct, frozen=True):
    fingerprint: str  # Empty until a member that predates the approvals first uses a key.
    is_verified: bool = True  # False for such a member.


class Approvals(msgspec.Struct, frozen=True):
    contact: str = ""  # Of the key service's operator.
    members: dict[int, Approval] = {}  # By member number.


class _ApprovalsFile(msgspec.Struct, frozen=True):
    format_version: int
    mac: bytes
    contact: str
    members: list[tuple[int, Approval]]


def compute_fingerprint(member_number: int, public_key: bytes) -> str:
    """It includes the number, so that one approved key cannot get the quotas of several members."""
    digest = hashlib.sha256(b"bodega fingerprint %d " % member_number + public_key).hexdigest()
    return f"{FINGERPRINT_PREFIX}{member_number}-{digest[:32]}"


def parse_fingerprints(text: str) -> dict[int, str]:
    """Return the fingerprints in any text or table, by member number."""
    fingerprints: dict[int, str] = {}
    for word in re.findall(rf"{FINGERPRINT_PREFIX}[0-9a-z-]*", text.lower()):
        if not (match := _FINGERPRINT_PATTERN.fullmatch(word)):
            raise InputError(f"{word[:80]!r} is not a complete fingerprint; nothing was changed")
        if fingerprints.setdefault(number := int(match[1]), word) != word:
            raise InputError(f"member number {number} has two fingerprints; nothing was changed")
    return fingerprints


def read_approvals(node_directory: Path, tag_key: bytes) -> Approvals:
    """A missing file approves nobody."""
    if not path_exists(path := node_directory / APPROVALS_FILE_NAME):
        return Approvals()
    file = read_config_file(path, _ApprovalsFile)
    approvals = Approvals(file.contact, dict(file.members))
    if not hmac.compare_digest(file.mac, _compute_mac(approvals, tag_key)):
        raise InputError(
            f"{path} was not written by `bodega key` with this tag key; delete it, and approve or import the "
            "members again"
        )
    return approvals


def write_approvals(node_directory: Path, tag_key: bytes, approvals: Approvals) -> None:
    """The caller holds `lock_approvals`."""
    file = _ApprovalsFile(
        CONFIG_FORMAT_VERSION,
        _compute_mac(approvals, tag_key),
        approvals.contact,
        sorted(approvals.members.items()),
    )
    write_config_file(node_directory / APPROVALS_FILE_NAME, file)


@contextlib.contextmanager
def lock_approvals(node_directory: Path) -> Iterator[None]:
    descriptor = os.open(node_directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def _compute_mac(approvals: Approvals, tag_key: bytes) -> bytes:
    rows = [
        (number, item.fingerprint, item.is_verified) for number, item in sorted(approvals.members.items())
    ]
    return hmac.digest(tag_key, msgspec.msgpack.encode(("approvals", approvals.contact, rows)), "sha256")


class ApprovalCheck:
    """One key service process's view of the file."""

    def __init__(self, node_directory: Path, tag_key: bytes) -> None:
        self._node_directory = node_directory
        self._tag_key = tag_key
        self._approvals = read_approvals(node_directory, tag_key)
        self._content: bytes | None = None

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_RELOAD_SECONDS)
            await asyncio.to_thread(self._reload_file)

    async def check_member(self, member: Peer) -> None:
        """Raise RequestRefusedError, which a client of any release logs and retries."""
        keys = member.public_keys if isinstance(member, KeyedPeer) else ()
        fingerprints = [compute_fingerprint(member.member_number, key) for key in keys]
        approval = self._approvals.members.get(member.member_number)
        if approval and not approval.fingerprint and fingerprints:
            try:
                approval = await asyncio.to_thread(self._pin_key, member.member_number, fingerprints[0])
            except (InputError, OSError) as error:
                logger.error("cannot record the key of member %r: %s", member.name, error)
                raise RequestRefusedError(
                    "the key service cannot write its approvals", retry_after_seconds=_RETRY_SECONDS
                ) from error
        if not approval or approval.fingerprint not in fingerprints:
            contact = f" ({self._approvals.contact})" if self._approvals.contact else ""
            raise RequestRefusedError(
                f"the key of member {member.name!r} is not approved; send the output of `bodega fingerprint "
                f"--credentials FILE` directly to the key service's operator{contact}",
                retry_after_seconds=_RETRY_SECONDS,
            )

    def _pin_key(self, member_number: int, fingerprint: str) -> Approval | None:
        """Return the member's approval. Another process or the operator may have changed it first."""
        with lock_approvals(self._node_directory):
            approvals = read_approvals(self._node_directory, self._tag_key)
            if (approval := approvals.members.get(member_number)) and not approval.fingerprint:
                approval = replace(approval, fingerprint=fingerprint)
                approvals = replace(approvals, members=approvals.members | {member_number: approval})
                write_approvals(self._node_directory, self._tag_key, approvals)
        return approval

    def _reload_file(self) -> None:
        """Parse it only after a change. A read error keeps the last approvals; an invalid file has none."""
        try:
            content = (self._node_directory / APPROVALS_FILE_NAME).read_bytes()
        except FileNotFoundError:
            content = b""
        except OSError as error:
            logger.error("cannot read %s: %s", APPROVALS_FILE_NAME, error)
            return
        if content != self._content:
            self._content = content
            try:
                self._approvals = read_approvals(self._node_directory, self._tag_key)
            except InputError as error:
                self._approvals = Approvals()
                logger.error("no member is approved: %s", error)
