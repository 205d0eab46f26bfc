"""Finds the limits, settings and features that the operator changed after a restore point."""

from msgspec.structs import asdict

from bodega.ledger.live_state import LiveState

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
    options = {}
    for command_name, values in (("model limit", state.outliers.limits), ("settings", state.settings)):
        for name, value in asdict(values).items() if values else ():
            options[f"{command_name} DIR --{name.replace('_', '-')}"] = f"{value:.15g}"
    return options | {f"feature enable DIR {name}": "" for name in state.enabled_features}
