"""The model scenario: members of a `mean` run download, train and upload a real-sized model under churn."""

import asyncio
import logging
import random
import tempfile
import time
from collections.abc import Mapping
from pathlib import Path

import msgspec
from safetensors.numpy import save_file

from bodega.aggregation.fold_metrics import Stage
from bodega.bench.crowd_check import find_violations
from bodega.bench.crowd_corpus import CorpusSpec
from bodega.bench.model_claim_probe import measure_claim_p99_ms
from bodega.bench.model_deltas import StandInModel
from bodega.bench.model_members import MemberSlot, ModelConfig, ModelLog, ModelWorker
from bodega.bench.model_replay import count_wrong_slices, select_windows
from bodega.bench.options import BenchOptions
from bodega.bench.population import get_session_count
from bodega.bench.testbed import Testbed, read_peak_mebibytes, start_testbed
from bodega.bench.workers import start_workers
from bodega.cluster.model import fetch_model
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import (
    GetAggregationState,
    GetModelVersion,
    ListModelVersions,
    ModelVersion,
)
from bodega.protocol.limits import MAX_WAIT_SECONDS
from bodega.store.settings import StoreSettings
from bodega.transport.accepted_updates import list_updates
from bodega.transport.router import Router
from bodega.transport.transfer_meter import METRIC_NAMES, TransferPurpose

logger = logging.getLogger(__name__)

_KILLED_FRACTION = 0.1  # Of the active members. A new member replaces each.
_MIN_RECORD_COUNT = 300_000  # Per member.
_MIN_TASK_COUNT = 20  # Per member.
_MAX_WORKER_COUNT = 16
_TARGET_TASK_SECONDS = 600.0
_STALL_TIMEOUT_SECONDS = 60.0
_MAX_PROBE_SECONDS = 10.0


async def run_model(options: BenchOptions) -> dict[str, object]:
    shape = options.model
    delay_seconds = scale_third_copy_delay(shape.task_seconds)
    store_settings = {"third_copy_delay_seconds": delay_seconds, **options.settings.get("store", {})}
    options = msgspec.structs.replace(options, settings={**options.settings, "store": store_settings})
    model = StandInModel(shape.parameter_count, shape.get_tensor_count(), options.seed)
    with tempfile.TemporaryDirectory(prefix="bodega-bench-", dir=options.directory) as directory:
        save_file(model.create_initial_weights(), model_path := Path(directory, "model.safetensors"))
        async with start_testbed(options, flush_when_idle=False, model_path=model_path) as testbed:
            model_path.unlink()
            figures, logs = await measure_members(testbed, options, directory)
            logger.info("checking the records and the model")
            violations = await find_violations(testbed, [log.records for log in logs])
            violations |= await check_model(testbed, model, logs)
    return {"violation_count": sum(violations.values()), "violations": violations, **figures}


async def check_model(testbed: Testbed, model: StandInModel, logs: list[ModelLog]) -> dict[str, int]:
    updates, versions = await list_updates(testbed.router, 0, 2**31), await list_versions(testbed.router)
    weights = await fetch_model(testbed.cluster)
    encodings = {digest: encoding for log in logs for digest, encoding in log.encodings.items()}
    max_divisor = max(encodings[update.digest].sampling.divisor for update in updates)
    counts = {"wrong_model_block": model.count_wrong_blocks(weights, updates, versions, max_divisor)}
    if max_divisor > 1:
        windows = select_windows(weights, len(updates))
        counts["wrong_model_slice"] = count_wrong_slices(model, windows, updates, encodings, len(versions))
    return {kind: count for kind, count in counts.items() if count}


def scale_third_copy_delay(task_seconds: float) -> float:
    """Short tasks would otherwise have their blobs deleted before the third copy that a real run makes."""
    return StoreSettings().third_copy_delay_seconds * min(1.0, task_seconds / _TARGET_TASK_SECONDS)


async def list_versions(router: Router) -> list[ModelVersion]:
    versions: list[ModelVersion] = []
    while page := await router.call_leader(ListModelVersions(len(versions))):
        versions += page
    return versions


def plan_workers(
    testbed: Testbed, options: BenchOptions, directory: str, killed_fraction: float = _KILLED_FRACTION
) -> list[ModelConfig]:
    member_count, generator = get_session_count(options), random.Random(options.seed)
    active_count = min(options.model.active_member_count, member_count)
    slots = [
        MemberSlot({number: member}) for number, member in enumerate(testbed.create_members(active_count))
    ]
    for index, member in enumerate(testbed.create_members(round(killed_fraction * active_count))):
        slots[index].credentials[active_count + index] = member
        slots[index].kill_seconds = generator.uniform(0, options.duration_seconds / 2)
    passive_members = testbed.create_members(member_count - active_count)
    record_count = options.record_count or max(
        _MIN_RECORD_COUNT, _MIN_TASK_COUNT * options.model.records_per_task
    )
    corpus = CorpusSpec(record_count, record_count * active_count, options.shared_fraction, options.seed)
    count = min(options.choose_worker_count(_MAX_WORKER_COUNT), active_count)
    return [
        ModelConfig(options, corpus, directory, slots[index::count], passive_members[index::count])
        for index in range(count)
    ]


async def measure_members(
    testbed: Testbed, options: BenchOptions, directory: str
) -> tuple[dict[str, object], list[ModelLog]]:
    configs = plan_workers(testbed, options, directory)
    logger.info("connecting %d members", get_session_count(options))
    async with start_workers(ModelWorker, configs, options.choose_client_cpus()) as workers:
        probe_seconds = min(options.duration_seconds, _MAX_PROBE_SECONDS)
        quiet_p99_ms = await measure_claim_p99_ms(testbed, probe_seconds)
        await asyncio.gather(*(worker.call_method(ModelWorker.warm_up) for worker in workers))
        loaded_p99_ms = await measure_claim_p99_ms(testbed, probe_seconds)
        logger.info("measuring")
        # The updates that are not aggregated yet add to the measured cost, but not to the measured work.
        first_state = await testbed.router.call_leader(GetAggregationState())
        start_metrics = await testbed.sum_metrics()
        start_time, start_cpu_seconds = time.monotonic(), testbed.read_cpu_seconds()
        await asyncio.gather(*(worker.call_method(ModelWorker.start_measurement) for worker in workers))
        await asyncio.sleep(options.duration_seconds)
        min_update_count = round(options.model.round_count * get_session_count(options))
        await _wait_for_updates(testbed, first_state.accepted_count + min_update_count, options)
        logs = await asyncio.gather(
            *(worker.call_method(ModelWorker.finish_measurement) for worker in workers)
        )
        last_version = await wait_for_aggregation(testbed)
        seconds, end_cpu_seconds = time.monotonic() - start_time, testbed.read_cpu_seconds()
        metrics = await testbed.sum_metrics() - start_metrics
    update_count = last_version.last_update_number - first_state.accepted_count
    cycles = [cycle for log in logs for cycle in log.cycles]
    if not (update_count and cycles):
        raise BodegaError(
            f"the {seconds:.0f} s of the measurement had {update_count} accepted updates and {len(cycles)} "
            "complete tasks; raise --duration, or use fewer --active-members or --parameters"
        )
    parameter_count = update_count * options.model.parameter_count
    costs = {
        f"{role.name.lower()}_cpu_ms_per_million_parameters": (total - start_cpu_seconds[role])
        / parameter_count
        * 1e9
        for role, total in end_cpu_seconds.items()
    }
    cycle_parameter_count = len(cycles) * options.model.parameter_count
    idle_seconds = sum(cycle.seconds - cycle.training_seconds for cycle in cycles)
    version_count = last_version.version - (first_state.model.version if first_state.model else 0)
    updates = await list_updates(testbed.router, first_state.aggregated_count, 2**31)
    peak_mebibytes = _read_role_peaks(testbed)
    upload_bytes_per_parameter = sum(cycle.sent_byte_count for cycle in cycles) / cycle_parameter_count
    server_cost = sum(costs.values())
    return {
        "server_cpu_ms_per_million_parameters": server_cost,
        "model_cpu_ms_per_million_parameters": server_cost - costs["registry_cpu_ms_per_million_parameters"],
        "parameters_per_second": parameter_count / seconds,
        "upload_bytes_per_parameter": upload_bytes_per_parameter,
        "download_bytes_per_parameter": sum(c.received_byte_count for c in cycles) / cycle_parameter_count,
        "trainer_idle_fraction": idle_seconds / sum(cycle.seconds for cycle in cycles),
        "trainer_idle_seconds_per_task": idle_seconds / len(cycles),
        "quiet_claim_p99_ms": quiet_p99_ms,
        "claim_p99_ms": loaded_p99_ms,
        "update_count": update_count,
        "version_count": version_count,
        "updates_per_version": update_count / version_count,
        "ended_round_count": sum(update.weight.ends_round for update in updates if update.weight),
        **costs,
        **_describe_transfers(metrics, upload_bytes_per_parameter * parameter_count),
        **_describe_folds(metrics),
        "member_cpu_ms_per_million_parameters": sum(log.cpu_seconds for log in logs) / parameter_count * 1e9,
        **peak_mebibytes,
        "largest_server_mebibytes": max(peak_mebibytes.values()),
    }, logs


def _describe_transfers(byte_counts: Mapping[str, int], uploaded_byte_count: float) -> dict[str, object]:
    """Return the bytes between nodes per byte that members send: in all, between zones, and by metric."""
    ratios = {key: byte_counts[name] / uploaded_byte_count for key, name in METRIC_NAMES.items()}
    return {
        "server_bytes_per_uploaded_byte": sum(ratios.values()),
        "zone_bytes_per_uploaded_byte": sum(ratios[purpose, True] for purpose in TransferPurpose),
        "server_bytes_by_purpose": {
            METRIC_NAMES[key].removesuffix("_total"): round(ratio, 3)
            for key, ratio in ratios.items()
            if ratio
        },
    }


def _describe_folds(metrics: Mapping[str, int]) -> dict[str, object]:
    seconds = {stage.value: metrics[f"slice_{stage}_seconds_total"] for stage in Stage}
    early_count, late_count = metrics["early_additions_total"], metrics["late_additions_total"]
    return {
        "fold_seconds_per_version": metrics["version_seconds_total"]
        / max(1, metrics["published_versions_total"]),
        "fold_time_by_stage": {
            stage: round(part / sum(seconds.values()), 2) for stage, part in seconds.items()
        },
        "early_fold_fraction": early_count / max(1, early_count + late_count),
        "loaded_slice_count": metrics["loaded_slices_total"],
    }


def _read_role_peaks(testbed: Testbed) -> dict[str, int]:
    """Return the highest resident size that a process of each role has had since its start."""
    peaks: dict[str, int] = {}
    for name, process in testbed.router.topology.processes.items():
        key = f"{process.role.name.lower()}_peak_mebibytes"
        peaks[key] = max(peaks.get(key, 0), read_peak_mebibytes(testbed.pids[name]))
    return peaks


async def _wait_for_updates(testbed: Testbed, update_count: int, options: BenchOptions) -> None:
    """Return early if the members stop submitting, so that their processes can report the cause."""
    accepted_count, deadline = -1, 0.0
    while (state := await testbed.router.call_leader(GetAggregationState())).accepted_count < update_count:
        if state.accepted_count > accepted_count:
            accepted_count = state.accepted_count
            deadline = time.monotonic() + 2 * options.model.task_seconds + _STALL_TIMEOUT_SECONDS
        elif time.monotonic() > deadline:
            logger.warning("the members stopped at update %d of %d", accepted_count, update_count)
            return
        await asyncio.sleep(1.0)


async def wait_for_aggregation(testbed: Testbed) -> ModelVersion:
    update_count = (await testbed.router.call_leader(GetAggregationState())).accepted_count
    while True:
        version = await testbed.router.call_leader(GetModelVersion(update_count, MAX_WAIT_SECONDS))
        if version and version.last_update_number >= update_count:
            return version
