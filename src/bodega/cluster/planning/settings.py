"""Checks `[settings.*]` before any process starts with them."""

import pkgutil

from bodega.protocol.config import NodeConfig, convert_settings
from bodega.protocol.errors import InputError

# Imported by name, because some of these modules load Numba.
SETTINGS_TYPES = {
    "aggregator": "bodega.aggregation.settings:AggregatorSettings",
    "gateway": "bodega.gateway.settings:GatewaySettings",
    "healing": "bodega.node.topology_controller:TopologyControllerSettings",
    "index": "bodega.index.manifest:IndexSettings",
    "key_service": "bodega.tagging.key_service:KeyServiceSettings",
    "ledger": "bodega.ledger.settings:LedgerSettings",
    "raft": "bodega.raft.settings:RaftSettings",
    "shard": "bodega.shard.settings:ShardSettings",
    "store": "bodega.store.settings:StoreSettings",
}


def validate_settings(config: NodeConfig) -> None:
    for section in config.settings:
        if section not in SETTINGS_TYPES:
            raise InputError(f"[settings.{section}] is unknown; the sections are {', '.join(SETTINGS_TYPES)}")
        settings_type = pkgutil.resolve_name(SETTINGS_TYPES[section])
        convert_settings(
            config.settings[section], settings_type, f"[settings.{section}] of node {config.name}"
        )
