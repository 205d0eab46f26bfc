"""Renews the certificates of the operator and of the nodes while they run."""

from pathlib import Path

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.files.cluster_file import ClusterConfig
from bodega.cluster.planning.plan import OPERATOR, describe_node_peer, has_gateway
from bodega.node.supervisor import update_node_config
from bodega.protocol.config import CONFIG_FORMAT_VERSION, NodeConfig
from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.transport.certificates import issue_identity
from bodega.transport.ledger_keys import create_ledger_keys, issue_server_identity


class NodeCertificateFile(msgspec.Struct, frozen=True, omit_defaults=True):
    format_version: int
    node: str
    tls: TlsIdentity
    gateway_tls: TlsIdentity | None = None


def issue_node_identity(config: ClusterConfig, node: str) -> TlsIdentity:
    topology = config.plan.topology
    tls = issue_server_identity(config.authority, describe_node_peer(topology, node))
    if any(
        topology.processes[name].node == node for name in topology.get_process_names(ProcessRole.REGISTRY)
    ):
        return msgspec.structs.replace(tls, ledger_keys=create_ledger_keys(config.authority))
    return tls


def renew_certificates(cluster: ClusterDirectory) -> list[Path]:
    """Install new certificates on the local nodes; return the files to install on the others."""
    remaining_paths = []
    with cluster.lock_files():
        config = cluster.read_config()
        topology = config.plan.topology
        for node, process in {process.node: process for process in topology.processes.values()}.items():
            tls = issue_node_identity(config, node)
            gateway_tls = (
                issue_server_identity(config.authority, Peer(Role.GATEWAY, node))
                if has_gateway(topology, node)
                else None
            )
            certificate = NodeCertificateFile(CONFIG_FORMAT_VERSION, node, tls, gateway_tls)
            if cluster.is_local(process):
                _install_identity(certificate, cluster.get_node_directory(node))
            else:
                path = cluster.path / "certificates" / f"{node}.toml"
                path.parent.mkdir(mode=0o700, exist_ok=True)
                write_config_file(path, certificate)
                remaining_paths.append(path)
        operator_tls = issue_identity(config.authority, OPERATOR)
        write_config_file(cluster.config_path, msgspec.structs.replace(config, operator_tls=operator_tls))
    return remaining_paths


def install_certificate(path: Path, node_directory: Path) -> None:
    _install_identity(read_config_file(path, NodeCertificateFile), node_directory)


def _install_identity(certificate: NodeCertificateFile, node_directory: Path) -> None:
    def replace_identity(config: NodeConfig) -> NodeConfig:
        if (config.name, config.tls.ca_certificate) != (certificate.node, certificate.tls.ca_certificate):
            raise InputError(f"the certificate of {certificate.node} is not for the node in {node_directory}")
        if config.tls.node_name_suffix != certificate.tls.node_name_suffix:
            raise InputError(
                f"the certificate of {certificate.node} is for another run than {node_directory}"
            )
        tls = certificate.gateway_tls if config.is_gateway else certificate.tls
        return msgspec.structs.replace(config, tls=tls or config.tls)

    update_node_config(node_directory, replace_identity)
