"""The samples that the ledger assigns, and those that it refuses without a verdict."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from bodega.ledger.weights.sampling_rule import SamplingRule
from bodega.ledger.weights.weighting import Sample, Weighting
from bodega.protocol import ledger_messages as messages
from bodega.protocol.blobs import format_update_blob_name
from bodega.protocol.errors import InputError, SampleRefusedError, UpgradeNotFinalizedError
from bodega.protocol.model.sampled_blocks import UNSAMPLED
from bodega.protocol.receipts import sign_blob
from bodega.protocol.run.features import ROTATED_UPLOADS, SAMPLED_UPLOADS, SUPPORTED_FEATURES
from bodega.protocol.run.manifest import Aggregation, Encoding, TensorSpec
from tests.ledger.test_ledger import CONFIG, INCARNATION, KEY, NODE, STORES, build_update, run_ledger

RECORD_COUNT, TASK_COUNT = 10, 256
SAMPLE_DIGEST, FULL_DIGEST = b"s" * 32, b"f" * 32
MAX_FIRST_NORM = 400.0  # Four times the initial model's.


def create_weighting(task_count, reported_count=100):
    weighting = Weighting(samples={0: Sample(100)})
    for number in range(task_count):
        weighting.start_task(number, "task", number, reported_count)
    return weighting


@pytest.mark.parametrize(
    ("task_count", "reported_count", "record_count", "expected_divisor"),
    [
        (0, 100, 100, 1),
        (127, 100, 100, 1),
        (128, 100, 100, 2),
        (2047, 100, 100, 16),
        (8000, 100, 100, 32),
        (4000, 100, 500, 8),
        (4000, 100, 10_000, 1),
        (512, 100, 1, 8),
        (512, 10_000, 400, 2),
        (512, 25, 100, 2),
    ],
)
def test_the_divisor_follows_the_running_work(task_count, reported_count, record_count, expected_divisor):
    sampling = SamplingRule().assign_sampling(create_weighting(task_count, reported_count), record_count, 0)
    assert sampling.divisor == expected_divisor


def test_consecutive_updates_of_one_divisor_cover_every_offset():
    rule, weighting = SamplingRule(), create_weighting(512)
    samplings = [rule.assign_sampling(weighting, record_count, 0) for record_count in [100, 200, 200] * 8]
    assert sorted(samplings[::3]) == [(8, offset) for offset in range(8)]
    assert sorted(samplings[1:6:3] + samplings[2:6:3]) == [(4, offset) for offset in range(4)]


@pytest.fixture
def check_ledger(tmp_path):
    """Runs a scenario with one of TASK_COUNT sessions that have a task."""

    async def run_scenario(scenario, **changes):
        changes = {"required_features": (ROTATED_UPLOADS, SAMPLED_UPLOADS)} | changes
        manifest = replace(CONFIG.manifest, aggregation=Aggregation.MEAN, initial_model_norm=100.0, **changes)
        config = replace(CONFIG, manifest=manifest, model_schema={"weight": TensorSpec("F32", [1000])})
        async with run_ledger(tmp_path, config=config) as ledger:
            openings = [
                messages.OpenSession(b"test tag", 1 + index, features=SUPPORTED_FEATURES)
                for index in range(TASK_COUNT)
            ]
            leases = await asyncio.gather(*map(ledger.call, openings))
            await asyncio.gather(
                *(
                    ledger.call(messages.ReportTask(lease.session_id, "a", RECORD_COUNT, 1))
                    for lease in leases
                )
            )
            await scenario(ledger, leases[0].session_id)

    return lambda scenario, **changes: asyncio.run(run_scenario(scenario, **changes))


def build_request(session_id, divisor, norm=1.0, update_id="a", start=0, **fields):
    digest = SAMPLE_DIGEST if divisor > 1 else FULL_DIGEST
    key, norms = (format_update_blob_name(session_id, update_id), digest), (norm * math.sqrt(divisor),)
    return replace(
        build_update(session_id, update_id, start, start + RECORD_COUNT),
        digest=digest,
        blob_receipts=[sign_blob(KEY, key, store, INCARNATION, norms) for store in STORES[:2]],
        features=SUPPORTED_FEATURES,
        sample_divisor=divisor,
        **fields,
    )


async def list_updates(ledger):
    return await ledger.call(messages.ListUpdates(0), NODE)


def test_the_assigned_sample_is_accepted_with_the_norm_of_the_whole_update(check_ledger):
    async def run_scenario(ledger, session_id):
        divisor, _ = await ledger.call(messages.AssignSampling(RECORD_COUNT))
        assert divisor == 4
        assert (await ledger.call(build_request(session_id, divisor, 0.45 * MAX_FIRST_NORM))).accepted
        assert [update.norm for update in await list_updates(ledger)] == [0.45 * MAX_FIRST_NORM]

    check_ledger(run_scenario)


@pytest.mark.parametrize(
    ("divisor", "norm", "expected_cause"), [(8, 1.0, "too high"), (4, 0.55 * MAX_FIRST_NORM, "outlier")]
)
def test_a_refused_sample_leaves_no_trace(check_ledger, divisor, norm, expected_cause):
    async def run_scenario(ledger, session_id):
        with pytest.raises(SampleRefusedError, match=expected_cause):
            await ledger.call(build_request(session_id, divisor, norm))
        with pytest.raises(SampleRefusedError, match="earlier sample"):
            await ledger.call(build_request(session_id, 2))
        assert (await ledger.call(build_request(session_id, 1, norm, sample_digest=SAMPLE_DIGEST))).accepted
        [update] = await list_updates(ledger)
        assert (update.digest, update.weight.round_progress) == (FULL_DIGEST, 1 / TASK_COUNT)
        assert (await ledger.call(build_request(session_id, 4, update_id="b", start=RECORD_COUNT))).accepted

    check_ledger(run_scenario)


def test_a_real_outlier_is_rejected_once_it_has_all_blocks(check_ledger):
    async def run_scenario(ledger, session_id):
        with pytest.raises(SampleRefusedError):
            await ledger.call(build_request(session_id, 4, 401.0))
        verdict = await ledger.call(build_request(session_id, 1, 401.0, sample_digest=SAMPLE_DIGEST))
        assert verdict.rejection == messages.Rejection.OUTLIER

    check_ledger(run_scenario)


def test_the_whole_update_gets_the_verdict_of_its_accepted_sample(check_ledger):
    async def run_scenario(ledger, session_id):
        verdict = await ledger.call(build_request(session_id, 4))
        assert await ledger.call(build_request(session_id, 1, sample_digest=SAMPLE_DIGEST)) == verdict
        with pytest.raises(InputError, match="another digest"):
            await ledger.call(build_request(session_id, 1))
        assert [update.digest for update in await list_updates(ledger)] == [SAMPLE_DIGEST]

    check_ledger(run_scenario)


def test_a_run_is_sampled_only_once_the_feature_is_enabled(check_ledger):
    async def run_scenario(ledger, session_id):
        assert await ledger.call(messages.AssignSampling(RECORD_COUNT)) == UNSAMPLED
        with pytest.raises(InputError, match=SAMPLED_UPLOADS):
            await ledger.call(build_request(session_id, 4))
        await ledger.call(messages.EnableFeature(SAMPLED_UPLOADS))
        assert (await ledger.call(build_request(session_id, 4))).accepted

    check_ledger(run_scenario, required_features=(ROTATED_UPLOADS,))


@pytest.mark.parametrize(
    ("changes", "expected_type"),
    [
        ({"initial_cluster_version": 5}, UpgradeNotFinalizedError),
        ({"rotated_upload_encoding": Encoding.ROTATED4}, InputError),
        ({"required_features": ()}, InputError),
    ],
)
def test_the_feature_needs_cluster_version_6_and_rotated2(check_ledger, changes, expected_type):
    async def run_scenario(ledger, _):
        with pytest.raises(expected_type, match=SAMPLED_UPLOADS):
            await ledger.call(messages.EnableFeature(SAMPLED_UPLOADS))

    check_ledger(run_scenario, **{"required_features": (ROTATED_UPLOADS,)} | changes)
