"""The operator's description of each machine, and the processes that follow from it."""

import os
import re
import unicodedata
from collections import Counter
from collections.abc import Collection, Iterable
from typing import Annotated, Any

import msgspec

from bodega.protocol.errors import InputError
from bodega.protocol.model.slices import MIN_SLICE_BYTES
from bodega.protocol.topology import ProcessInfo, ProcessRole, is_loopback_host
from bodega.transport.tls import split_address

LOOPBACK_HOST = "127.0.0.1"
SERVER_ROLES = (ProcessRole.REGISTRY, ProcessRole.STORE, ProcessRole.GATEWAY)
MAX_PROCESS_COUNT = 128

_DNS_LABEL_PATTERN = r"\A[a-z]([a-z0-9-]{0,61}[a-z0-9])?\Z"
_HOST_PATTERN = r"\A[A-Za-z0-9_.:-]+\Z"
_ADDRESS_PATTERN = r"\A([A-Za-z0-9_.:\[\]-]+:[1-9][0-9]{0,4})?\Z"
_MEMBER_FACING_ROLES = (ProcessRole.GATEWAY, ProcessRole.KEY_SERVICE)
_SCALED_ROLES = (ProcessRole.REGISTRY, ProcessRole.KEY_SERVICE)


class Machine(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: Annotated[str, msgspec.Meta(pattern=_DNS_LABEL_PATTERN)]  # The DNS name in its certificate.
    host: Annotated[str, msgspec.Meta(pattern=_HOST_PATTERN)]
    zone: str = ""
    roles: Annotated[tuple[ProcessRole, ...], msgspec.Meta(min_length=1)] = SERVER_ROLES
    # Of registry or key service processes. Also of gateways, on a machine that runs nothing else.
    process_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PROCESS_COUNT)] = 2
    # Each store process adds about 40 million parameters/s of int4 updates (docs/performance/updates.md).
    store_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PROCESS_COUNT)] = 1
    # Aggregators share a model's slices of 8 MiB or more.
    aggregator_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PROCESS_COUNT)] = 1
    # Process i listens on base_port + i, and serves HTTP on loopback after the last such port.
    base_port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = 7400
    listen_host: str = ""  # The address to bind, where `host` is not one of the machine's own.
    # The host:port by which members reach its gateway or key service, such as that of a load balancer.
    member_address: Annotated[str, msgspec.Meta(pattern=_ADDRESS_PATTERN)] = ""

    def list_process_roles(self) -> dict[str, ProcessRole]:
        """Return each process's name and role."""
        roles: dict[str, ProcessRole] = {}
        for role in self.roles:
            if role in _SCALED_ROLES or self.roles == (ProcessRole.GATEWAY,):
                noun = role.value.removeprefix("key-")
                roles |= {f"{self.name}-{noun}-{index + 1}": role for index in range(self.process_count)}
            else:
                name = self.name if self.name == role else f"{self.name}-{role}"
                count = {ProcessRole.STORE: self.store_count, ProcessRole.AGGREGATOR: self.aggregator_count}
                roles[name] = role
                roles |= {f"{name}-{number}": role for number in range(2, count.get(role, 1) + 1)}
        return roles

    def count_ports(self) -> int:
        return 2 * len(self.list_process_roles())

    def describe_processes(self) -> list[ProcessInfo]:
        roles = self.list_process_roles()
        host = f"[{self.host}]" if ":" in self.host else self.host
        http_host = host if is_loopback_host(self.host) else LOOPBACK_HOST
        return [
            ProcessInfo(
                name,
                self.name,
                role,
                f"{host}:{port}",
                f"{http_host}:{port + len(roles)}",
                self.zone,
                self.member_address if role in _MEMBER_FACING_ROLES else "",
            )
            for port, (name, role) in enumerate(roles.items(), self.base_port)
        ]


class MachinesFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    machines: list[Machine]
    settings: dict[str, dict[str, Any]] = {}

    def __post_init__(self) -> None:
        validate_zones(self.machines)


def create_local_machines(
    node_count: int,
    registry_process_count: int,
    key_process_count: int,
    store_count: int = 1,
    aggregator_count: int = 1,
) -> list[Machine]:
    """Return a one-host cluster, without key nodes if `key_process_count` is 0. Ports are not assigned."""
    servers = [
        Machine(
            f"server-{number}", LOOPBACK_HOST, process_count=registry_process_count, store_count=store_count
        )
        for number in range(1, node_count + 1)
    ]
    key_nodes = [
        Machine(name, LOOPBACK_HOST, roles=(ProcessRole.KEY_SERVICE,), process_count=key_process_count)
        for name in ("key-1", "key-2")
        if key_process_count
    ]
    aggregator = Machine(
        "aggregator", LOOPBACK_HOST, roles=(ProcessRole.AGGREGATOR,), aggregator_count=aggregator_count
    )
    return [*servers, *key_nodes, aggregator]


def add_default_gateways(machines: list[Machine]) -> list[Machine]:
    """If no machine has the role gateway, give it to each one that has a store."""
    if any(ProcessRole.GATEWAY in machine.roles for machine in machines):
        return machines
    return [
        msgspec.structs.replace(machine, roles=(*machine.roles, ProcessRole.GATEWAY))
        if ProcessRole.STORE in machine.roles
        else machine
        for machine in machines
    ]


def assign_consecutive_ports(machines: list[Machine], first_port: int) -> list[Machine]:
    assigned = []
    for machine in machines:
        assigned.append(msgspec.structs.replace(machine, base_port=first_port))
        first_port += machine.count_ports()
    return assigned


def choose_registry_process_count() -> int:
    return 2 if _count_cores() >= 4 else 1


def choose_store_count(model_byte_count: int, node_count: int) -> int:
    """Return the store processes per node of a one-host cluster: for a large model, one per 3 cores."""
    return max(1, _count_cores() // 3 // node_count) if model_byte_count > MIN_SLICE_BYTES else 1


def choose_aggregator_count(model_byte_count: int) -> int:
    """Return the aggregators of a one-host cluster: one per 5 cores, and at most one per slice."""
    return max(1, min(_count_cores() // 5, model_byte_count // MIN_SLICE_BYTES))


def validate_machine(machine: Machine) -> None:
    try:
        msgspec.convert(msgspec.to_builtins(machine), Machine)
    except msgspec.ValidationError as error:
        raise InputError(f"machine {machine.name!r}: {error}") from error
    if ProcessRole.KEY_SERVICE in machine.roles and len(set(machine.roles)) > 1:
        raise InputError(f"machine {machine.name} holds the tag key, so key-service must be its only role")
    if machine.base_port + machine.count_ports() > 65536:
        raise InputError(
            f"machine {machine.name} needs {machine.count_ports()} ports from base_port={machine.base_port}"
        )


def validate_processes(processes: list[ProcessInfo]) -> None:
    """Refuse two processes with one name, or with one port on one host."""
    _refuse_duplicates("process name", (process.name for process in processes))
    _refuse_duplicates(
        "address",
        (
            f"{split_address(process.address)[0]}:{split_address(address)[1]}"
            for process in processes
            for address in (process.address, process.http_address)
        ),
    )


def validate_machines(machines: list[Machine]) -> None:
    for machine in machines:
        validate_machine(machine)
    _refuse_duplicates("machine name", (machine.name for machine in machines))
    validate_processes([process for machine in machines for process in machine.describe_processes()])


def validate_zones(machines: list[Machine], existing_zones: Collection[str] = ()) -> None:
    """Refuse a second spelling of a zone, which placement would take for another site."""
    spellings = {_normalize_zone(zone): zone for zone in existing_zones}
    for machine in machines:
        other_zone = spellings.setdefault(_normalize_zone(machine.zone), machine.zone)
        if machine.zone != other_zone and machine.zone not in existing_zones:
            raise InputError(
                f"machine {machine.name} has zone={machine.zone!r}, which differs from {other_zone!r} only "
                "in case, spacing or punctuation; use one spelling per site, and another name for each site"
            )


def list_ambiguous_zones(zones: Collection[str]) -> list[str]:
    """Return those of the distinct `zones` that are spellings of one name."""
    counts = Counter(map(_normalize_zone, zones))
    return sorted(zone for zone in zones if counts[_normalize_zone(zone)] > 1)


def _normalize_zone(zone: str) -> tuple[str, ...]:
    """Separators count only between two numbers, so `row-1-12` differs from `row-11-2`."""
    return tuple(re.findall(r"\d+|[^\W\d_]", unicodedata.normalize("NFKC", zone).casefold()))


def _refuse_duplicates(description: str, values: Iterable[str]) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise InputError(f"{description} {value} is used {count} times")


def _count_cores() -> int:
    return len(os.sched_getaffinity(0))
