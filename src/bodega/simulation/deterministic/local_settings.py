"""Gives a simulated server its own `[settings.*]`. No setting may affect the replicated state."""

import pkgutil
import random
from typing import Any

import msgspec

from bodega.cluster.planning.settings import SETTINGS_TYPES
from bodega.protocol.config import NodeConfig

# The checker's time limits assume the configured durations, so those vary less than sizes and counts.
_DURATION_SUFFIXES = ("_seconds", "_ticks")
_DURATION_FACTORS = (0.9, 1.0, 1.1)
_SIZE_FACTORS = (0.5, 1.0, 2.0)
_MIN_INTEGER = 2  # A merge needs two inputs.


def vary_settings(config: NodeConfig, generator: random.Random) -> NodeConfig:
    """Multiply every numeric setting by a random factor."""
    settings: dict[str, dict[str, Any]] = {}
    for section, type_name in SETTINGS_TYPES.items():
        values = msgspec.structs.asdict(config.get_settings(section, pkgutil.resolve_name(type_name)))
        for name, value in values.items():
            factor = generator.choice(
                _DURATION_FACTORS if name.endswith(_DURATION_SUFFIXES) else _SIZE_FACTORS
            )
            if type(value) is float:
                values[name] = value * factor
            elif type(value) is int:
                values[name] = max(min(value, _MIN_INTEGER), round(value * factor))
        settings[section] = values
    return msgspec.structs.replace(config, settings=settings)
