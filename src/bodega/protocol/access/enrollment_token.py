"""The one line of text with which a member enrols."""

import base64
import zlib

import msgspec

from bodega.protocol.errors import InputError
from bodega.protocol.identity import TlsIdentity
from bodega.protocol.topology import ProcessInfo

TOKEN_PREFIX = "bodega1_"  # With the format version.
_MAX_DECOMPRESSED_BYTES = 2**20


class EnrollmentToken(msgspec.Struct, frozen=True, array_like=True):
    name: str
    gateways: list[ProcessInfo]
    tls: TlsIdentity  # Of role APPLICANT. It pins the certificate authority.
    tag_public_key: bytes
    issuer_certificate: str  # See transport/member_issuer.py. Empty in a named operator's token.
    secret: bytes
    fake_trainer_seed: bytes
    shared_tag_key: bytes  # Only with the shared-key scheme. No server has it.
    key_services: list[ProcessInfo] = []

    def __repr__(self) -> str:
        return f"EnrollmentToken(name={self.name!r})"


def encode_token(token: EnrollmentToken) -> str:
    return TOKEN_PREFIX + base64.urlsafe_b64encode(zlib.compress(msgspec.msgpack.encode(token))).decode()


def decode_token(text: str) -> EnrollmentToken:
    """White space, such as the line breaks that mail programs add, is ignored."""
    text = "".join(text.split())
    if not text.startswith(TOKEN_PREFIX):
        raise InputError(f"an enrolment token must start with {TOKEN_PREFIX!r}")
    try:
        decompressor = zlib.decompressobj()
        compressed = base64.urlsafe_b64decode(text.removeprefix(TOKEN_PREFIX) + "==")
        data = decompressor.decompress(compressed, _MAX_DECOMPRESSED_BYTES)
        if not decompressor.eof:
            raise ValueError("its end is missing")
        return msgspec.msgpack.decode(data, type=EnrollmentToken)
    except (ValueError, zlib.error, msgspec.DecodeError) as error:
        raise InputError(f"the enrolment token is incomplete or damaged: {error}") from error
