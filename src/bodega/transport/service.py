"""What a server process gives to the service that it runs, and expects from it."""

import asyncio
import dataclasses
import math
from pathlib import Path
from typing import Any, Protocol

from bodega.protocol.config import NodeConfig
from bodega.protocol.identity import Peer
from bodega.protocol.request import GroupRequest
from bodega.protocol.topology import ControlState
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.runtime.environment import Runtime
from bodega.runtime.fair_queue import FairQueue
from bodega.runtime.scheduler import Scheduler
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.credits import CreditPool
from bodega.transport.router import Router
from bodega.transport.server import Handlers

INITIAL_MODEL_FILE_NAME = "initial-model.safetensors"  # On each aggregator's node, until version 0 exists.
_MAX_LOADING_TAG_COUNT = 2**21


@dataclasses.dataclass
class GatewayContact:
    poll_time: float = -math.inf  # When any gateway last polled this registry, on the event loop's clock.


@dataclasses.dataclass
class ControlView:
    """The last control state that this process has loaded from its disk or received from the ledger."""

    state: ControlState | None = None
    changed: ChangeSignal = dataclasses.field(default_factory=ChangeSignal)


@dataclasses.dataclass(frozen=True)
class ServiceContext:
    process_name: str
    config: NodeConfig
    runtime: Runtime
    router: Router  # Its topology follows the ledger.
    node_directory: Path  # Configuration. It survives the loss of data_directory.
    data_directory: Path  # This process's own. It exists, and may be empty or old.
    # Notified when a group's service starts or stops leading, and when a shard's leader applies an expiry.
    groups_changed: ChangeSignal = dataclasses.field(default_factory=ChangeSignal)
    credits: CreditPool = dataclasses.field(default_factory=CreditPool)
    # The shards that load their tags to lead. The costs are tag counts.
    leader_loads: FairQueue[asyncio.Event] = dataclasses.field(
        default_factory=lambda: FairQueue(_MAX_LOADING_TAG_COUNT, asyncio.Event.set)
    )
    # Set once the run parameters of `config` may be used; see node/parameter_check.py.
    parameters_accepted: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)
    gateway_contact: GatewayContact = dataclasses.field(default_factory=GatewayContact)
    control: ControlView = dataclasses.field(default_factory=ControlView)
    # Revocation ids of node.toml, reloads included, that this process commits if it leads the ledger.
    pending_revocations: set[int] = dataclasses.field(default_factory=set)

    @property
    def cluster_version(self) -> int:
        """A lower bound of the ledger's. It decides what to send or write, never how to apply an entry."""
        known_version = self.control.state.cluster_version if self.control.state else 0
        return max(known_version, self.config.manifest.initial_cluster_version, CLUSTER_VERSION_5)

    @property
    def scheduler(self) -> Scheduler:
        return self.credits.scheduler

    def get_limit(self, name: str) -> int:
        """Return a limit of `bodega settings`, or 0 if it is not set. It may lag behind the ledger."""
        return self.control.state.limits.get(name, 0) if self.control.state else 0

    def requires_feature(self, name: str) -> bool:
        """Like `cluster_version`, this may lag behind the ledger."""
        enabled_features = self.control.state.enabled_features if self.control.state else ()
        return name in self.config.manifest.required_features + enabled_features


class Service(Protocol):
    """A store, an aggregator or a key service, constructed from a ServiceContext."""

    def get_handlers(self) -> Handlers:
        """Handlers may be called as soon as `run` has first been suspended."""

    def get_metrics(self) -> dict[str, float]: ...

    async def run(self) -> None:
        """Work until cancelled."""


class GroupService(Protocol):
    """The request-handling side of a replicated state machine: the ledger or a shard."""

    @property
    def is_leading(self) -> bool: ...

    async def handle_request(self, peer: Peer, request: GroupRequest[Any]) -> Any:
        """Raise NotLeaderError when not leading; the process adds the leader's name."""

    def get_metrics(self) -> dict[str, float]: ...

    async def compute_state_digest(self) -> tuple[int, bytes]:
        """Return an applied index and a digest of the logical state there, equal on all replicas."""
