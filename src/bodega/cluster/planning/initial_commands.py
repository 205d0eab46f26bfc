"""The commands with which a new run's ledger starts, so that it depends on no later operator command."""

from bodega.cluster.access.roster import Roster
from bodega.cluster.planning.plan import ClusterPlan
from bodega.ledger import commands
from bodega.protocol.model.outliers import LimitKind


def plan_initial_commands(plan: ClusterPlan, roster: Roster) -> tuple[bytes, ...]:
    """Return the value of `NodeConfig.initial_commands`."""
    result: list[commands.Command] = [
        *map(commands.MemberNamesCommand, roster.batch_member_names()),
        *map(commands.AccessRecordsCommand, roster.access.batch_records()),
    ]
    if plan.run_settings and (limits := plan.run_settings.get_limits()):
        result.append(commands.SettingsCommand({**limits}))
    if plan.norm_limits:
        result.append(
            commands.NormLimitsCommand({kind: getattr(plan.norm_limits, kind) for kind in LimitKind})
        )
    return tuple(map(commands.encode_command, result))
