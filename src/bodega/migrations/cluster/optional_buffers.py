"""The operator's list of buffers, for a run of release 0.3.0 or earlier whose model does not declare them."""

import fnmatch

from bodega.cluster.planning.plan import ClusterPlan
from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import create_update_schema, list_unmarked_floats
from bodega.protocol.run.manifest import Aggregation


def select_optional_buffers(
    plan: ClusterPlan, patterns: str | None, is_required: bool
) -> tuple[str, ...] | None:
    """Return the undeclared tensors that match the comma-separated `patterns`, or None without those."""
    schema = create_update_schema(plan.model_schema, plan.manifest)
    undeclared_names = list_unmarked_floats(schema) if plan.manifest.aggregation == Aggregation.MEAN else []
    if patterns is None:
        if undeclared_names and is_required:
            raise InputError(
                "this run's initial model does not declare its buffers, so an update could overwrite weights "
                "by listing them as buffers. Add `--buffers NAME,...` with every statistic that members pass "
                "as `buffer_names` (wildcards are allowed), or `--buffers ''` if there is none besides "
                "BatchNorm's. Nothing was changed."
            )
        return None
    if not undeclared_names:
        raise InputError("--buffers applies only to a `mean` run whose initial model does not declare them")
    names: set[str] = set()
    for pattern in filter(None, map(str.strip, patterns.split(","))):
        if not (matches := [pattern] if pattern in schema else fnmatch.filter(schema, pattern)):
            raise InputError(f"--buffers: the model has no tensor that matches {pattern!r}")
        names.update(matches)
    return tuple(sorted(names.intersection(undeclared_names)))
