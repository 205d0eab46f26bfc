"""Finds the limits, settings and features that the operator changed after a restore point."""

from collections.abc import Iterable, Mapping

from msgspec.structs import asdict

from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS
from bodega.ledger import commands
from bodega.ledger.live_state import LiveState
from bodega.protocol.ledger_messages import SetNormLimits, WatchControlState
from bodega.protocol.run_settings import ChangeRunSettings
from bodega.transport.router import Router

# Maps the arguments of a `bodega` command to its value, which is "" if it takes none.
RunOptions = dict[str, str]


def list_reverted_options(restored: RunOptions, newest: RunOptions) -> list[str]:
    """Return the commands that would change `restored` to `newest`."""
    return [
        f"bodega {key} {value}  # Restored: {restored.get(key)}" if value else f"bodega {key}"
        for key, value in newest.items()
        if restored.get(key) != value
    ]


def get_state_options(state: LiveState) -> RunOptions:
    settings = asdict(state.settings) if state.settings else None
    return _format_options(asdict(state.outliers.limits), settings, state.enabled_features)


def get_command_options(command: commands.Command | None) -> RunOptions:
    match command:
        case commands.NormLimitsCommand():
            return _format_options(limits={kind.value: limit for kind, limit in command.changes.items()})
        case commands.SettingsCommand():
            return _format_options(settings=command.changes)
        case commands.FeatureCommand():
            return _format_options(features=[command.name])
    return {}


async def fetch_options(router: Router) -> RunOptions:
    control = await router.call_leader(WatchControlState(-1), LEDGER_TIMEOUT_SECONDS)
    assert control is not None
    limits = await router.call_leader(SetNormLimits({}), LEDGER_TIMEOUT_SECONDS)
    settings = await router.call_leader(ChangeRunSettings({}), LEDGER_TIMEOUT_SECONDS)
    return _format_options(asdict(limits), asdict(settings), control.enabled_features)


def _format_options(
    limits: Mapping[str, float] | None = None,
    settings: Mapping[str, float] | None = None,
    features: Iterable[str] = (),
) -> RunOptions:
    options = {}
    for command_name, values in (("model limit", limits), ("settings", settings)):
        for name, value in (values or {}).items():
            options[f"{command_name} DIR --{name.replace('_', '-')}"] = f"{value:.15g}"
    return options | {f"feature enable DIR {name}": "" for name in features}
