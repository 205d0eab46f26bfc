"""Collects a finished run's history and model, checks the promises and writes the output files."""

import hashlib
import itertools
import time
from pathlib import Path

import msgspec

from bodega.cluster.model import fetch_model_file
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ListUpdates
from bodega.protocol.shard_messages import ClaimTags, RegisterTags
from bodega.protocol.tensors import decode_tensors
from bodega.runtime.paths import match_paths, path_exists
from bodega.simulation.history.calls import Call, iter_complete_lines, merge_recordings, write_history
from bodega.simulation.history.checker import check_history, check_training
from bodega.simulation.history.leaks import LeakScanner
from bodega.simulation.history.report import CheckReport
from bodega.simulation.history.sessions import get_listed_updates
from bodega.simulation.processes.client_main import TRAINING_SUFFIX, TrainedUpdate
from bodega.simulation.processes.hook import CALLS_SUFFIX
from bodega.simulation.processes.runner import ScheduleRunner, SkippedEvent

_LEDGER_TIMEOUT_SECONDS = 60.0
_LEAK_SAMPLE_SIZE = 2000
_SUMMARY_FILE_NAME = "summary.json"


class Summary(msgspec.Struct):
    passed: bool
    violation_count: int
    failures: list[str]
    elapsed_seconds: float
    client_count: int
    live_client_count: int
    record_count: int  # In the files of the live clients.
    distinct_record_count: int
    duplicates_avoided_count: int
    trained_record_count: int  # In accepted updates, from any client.
    discarded_record_count: int  # Submitted in updates that were not accepted.
    accepted_update_count: int
    events: list[str]
    skipped_events: list[SkippedEvent]
    outages: list[tuple[float, float]]  # On the history's clock; some group may have had no majority.
    checks: CheckReport


class _SummaryOutages(msgspec.Struct):
    outages: list[tuple[float, float]] = []


def read_outages(output_directory: Path) -> list[tuple[float, float]]:
    path = output_directory / _SUMMARY_FILE_NAME
    try:
        return (
            msgspec.json.decode(path.read_bytes(), type=_SummaryOutages).outages if path_exists(path) else []
        )
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is not a summary: {error}") from error


async def collect_results(
    runner: ScheduleRunner, client_texts: dict[str, list[str]], output_directory: Path
) -> Summary:
    live_texts = [client_texts[name] for name, client in runner.clients.items() if client.is_live]
    required_texts = set(itertools.chain(*live_texts))
    listing_calls, model_data = await _fetch_final_state(runner)
    runner.kill_processes()
    history = merge_recordings(match_paths(runner.directory, f"*{CALLS_SUFFIX}")) + listing_calls
    write_history(output_directory / "history.jsonl", history)

    accepted_updates = get_listed_updates(listing_calls)
    trained_texts = _read_trained_texts(runner.directory)
    member_numbers = [member.number for member in runner.cluster.list_members()]
    client_names = dict(zip(member_numbers, runner.clients, strict=True))
    with (output_directory / "accepted-updates.jsonl").open("wb") as output:
        for update in accepted_updates:
            hashes = [
                hashlib.sha256(text.encode()).hexdigest() for text in trained_texts.get(update.update_id, ())
            ]
            line = {
                "client": client_names[update.member_number],
                "update_id": update.update_id,
                "texts_sha256": hashes,
            }
            output.write(msgspec.json.encode(line) + b"\n")

    report = check_history(history, runner.servers.outages)
    seed = runner.cluster.read_operator_credentials().fake_trainer_seed
    check_training(report, accepted_updates, trained_texts, required_texts, decode_tensors(model_data), seed)
    all_texts = list(itertools.chain(*client_texts.values()))
    scanner = LeakScanner(all_texts[:: 1 + len(all_texts) // _LEAK_SAMPLE_SIZE])
    scanner.check_directories(report, runner.cluster.list_node_directories())
    sent_tags = [call.request.tags for call in history if isinstance(call.request, ClaimTags | RegisterTags)]
    scanner.check_data(report, "the tags that clients sent", b"".join(sent_tags))

    record_count = sum(map(len, live_texts))
    trained_record_count = sum(update.record_count for update in accepted_updates)
    summary = Summary(
        passed=not report.violation_count and not runner.failures,
        violation_count=report.violation_count,
        failures=runner.failures,
        elapsed_seconds=runner.elapsed_seconds,
        client_count=len(runner.clients),
        live_client_count=len(live_texts),
        record_count=record_count,
        distinct_record_count=len(required_texts),
        duplicates_avoided_count=record_count - len(required_texts),
        trained_record_count=trained_record_count,
        discarded_record_count=sum(map(len, trained_texts.values())) - trained_record_count,
        accepted_update_count=len(accepted_updates),
        events=runner.event_log,
        skipped_events=runner.skipped_events,
        outages=runner.servers.outages,
        checks=report,
    )
    (output_directory / _SUMMARY_FILE_NAME).write_bytes(msgspec.json.format(msgspec.json.encode(summary)))
    return summary


async def _fetch_final_state(runner: ScheduleRunner) -> tuple[list[Call], memoryview]:
    """Return calls that list every accepted update, and a model that was fetched after the last of them."""
    calls: list[Call] = []
    listed_count = 0
    model_data = None
    async with runner.cluster.connect_as_operator() as router:
        while True:
            request = ListUpdates(listed_count)
            calls.append(Call("operator", request, time.monotonic()))
            updates = await router.call_leader(request, _LEDGER_TIMEOUT_SECONDS)
            calls[-1].set_outcome(time.monotonic(), updates)
            listed_count += len(updates)
            if updates:
                model_data = None  # A killed client's last request may have arrived late.
            elif model_data is None:
                _, model_data = await fetch_model_file(runner.cluster)
            else:
                return calls, model_data


def _read_trained_texts(directory: Path) -> dict[str, list[str]]:
    decode_update = msgspec.json.Decoder(TrainedUpdate).decode
    lines = itertools.chain.from_iterable(
        map(iter_complete_lines, match_paths(directory, f"*{TRAINING_SUFFIX}"))
    )
    return {update.update_id: update.texts for update in map(decode_update, lines)}
