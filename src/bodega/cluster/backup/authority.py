"""The file of `bodega key export-authority`: the operator's secrets that members' credentials depend on."""

from pathlib import Path

import msgspec
from cryptography import x509

from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.config import CONFIG_FORMAT_VERSION
from bodega.protocol.errors import InputError
from bodega.runtime.config_file import read_config_file
from bodega.transport.certificates import CertificateAuthority, load_private_key


class AuthorityFile(msgspec.Struct, frozen=True):
    format_version: int
    fake_trainer_seed: bytes
    authority: CertificateAuthority

    def __repr__(self) -> str:
        return "AuthorityFile(...)"


def create_authority_file(cluster: ClusterDirectory) -> AuthorityFile:
    config = cluster.read_config()
    _check_key_pair(config.authority, cluster.config_path)
    authority = msgspec.structs.replace(config.authority, node_name_suffix="")
    return AuthorityFile(CONFIG_FORMAT_VERSION, config.plan.fake_trainer_seed, authority)


def read_authority_file(path: Path, expected_certificate: str, point_location: str) -> AuthorityFile:
    file = read_config_file(path, AuthorityFile)
    if file.authority.certificate != expected_certificate:
        raise InputError(f"{path} holds another certificate authority than that of {point_location}")
    _check_key_pair(file.authority, path)
    return file


def _check_key_pair(authority: CertificateAuthority, path: Path) -> None:
    certificate = x509.load_pem_x509_certificate(authority.certificate.encode())
    if (
        load_private_key(authority.private_key, f"private_key in {path}").public_key()
        != certificate.public_key()
    ):
        raise InputError(f"the authority's private key in {path} does not match its certificate")
