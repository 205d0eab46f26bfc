"""The bundle of side effects that a process is given."""

import dataclasses
import random
import time
from collections.abc import Callable
from typing import Any, TypeAlias

from bodega.protocol.request import Request
from bodega.protocol.stores.buffers import BlobData
from bodega.runtime.disk import Disk
from bodega.runtime.network import Network
from bodega.runtime.processor import Processor
from bodega.runtime.traffic import TrafficCounters

# Called with each outgoing request. The callback that it returns gets the response or the exception.
CallObserver: TypeAlias = Callable[[Request[Any]], Callable[[object], None]]


@dataclasses.dataclass
class Runtime:
    network: Network
    disk: Disk
    random: random.Random  # Not for secrets.
    observe_call: CallObserver | None = None
    get_unix_time: Callable[[], float] = time.time  # For reports and to align batches; never for safety.
    model_cache_url: str = ""  # Of an HTTP cache from which a member downloads model versions.
    observe_update: Callable[[bytes, BlobData], None] | None = (
        None  # Gets the digest and bytes of each upload.
    )
    processor: Processor = dataclasses.field(default_factory=Processor)
    traffic: TrafficCounters = dataclasses.field(default_factory=TrafficCounters)
