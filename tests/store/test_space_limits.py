"""The limits of one disk for 8 billion F32 parameters."""

from types import SimpleNamespace

import pytest

from bodega.protocol.run.manifest import Aggregation, Encoding, TensorSpec
from bodega.store import space_limits
from bodega.store.settings import StoreSettings
from bodega.store.space_limits import SpaceLimits, StoreUsage
from tests.store.test_version_share import create_topology

GB = 10**9


@pytest.fixture(autouse=True)
def upload_two_bits_per_parameter(monkeypatch):
    monkeypatch.setattr(space_limits, "get_upload_encoding", lambda _: Encoding.ROTATED2)


def create_limits(topology):
    config = SimpleNamespace(
        name="n0",
        model_schema={"weight": TensorSpec("F32", (8_000_000, 1000))},
        manifest=SimpleNamespace(aggregation=Aggregation.MEAN, download_encoding=Encoding.BF16),
        get_settings=lambda *_: StoreSettings(),
    )
    return SpaceLimits(config, lambda: topology)


def record_versions(limits, disk_bytes, retained_byte_count, retained_count=2):
    """Return the free bytes beyond what an update needs."""
    free_byte_count = round(disk_bytes - retained_byte_count)
    limits.record_usage(
        StoreUsage(free_byte_count, retained_byte_count, retained_byte_count, 0, retained_count)
    )
    return free_byte_count - limits.update_bytes - limits.update_byte_count


@pytest.mark.parametrize(
    ("zone_size", "min_disk_bytes"), [(3, 96.5 * GB), (16, 22.5 * GB), (17, 21.5 * GB), (32, 14 * GB)]
)
def test_the_documented_disks_hold_their_quota(zone_size, min_disk_bytes):
    limits = create_limits(create_topology(3 * [zone_size]))
    record_versions(limits, min_disk_bytes, 0, 0)
    assert limits.missing_quota_bytes == 0
    record_versions(limits, min_disk_bytes - GB, 0, 0)
    assert limits.missing_quota_bytes > 0


@pytest.mark.parametrize("retained_byte_count", [52 * GB, 58 * GB])
def test_a_store_with_more_than_its_share_accepts_an_update(retained_byte_count):
    limits = create_limits(create_topology([3, 3, 3]))
    assert record_versions(limits, 97 * GB, retained_byte_count) >= 0


def test_the_copies_from_an_outage_do_not_block_a_disk_with_the_larger_reserve():
    limits = create_limits(create_topology([3, 3, 3]))
    assert record_versions(limits, 190 * GB, 73 * GB, 4) >= 0
    assert not limits.is_undersized
    assert record_versions(limits, 190 * GB, 110 * GB, 4) >= 0  # Half of four versions, instead of a third.
    assert limits.is_undersized


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_shared_disk_stays_undersized_for_a_store_with_many_blobs(is_restarted):
    limits = create_limits(create_topology([3], lambda _: "127.0.0.1"))
    if not is_restarted:
        record_versions(limits, 620 * GB, 0, 0)
        assert limits.is_undersized
    limits.record_usage(StoreUsage(300 * GB, 140 * GB, 110 * GB, 0, 2))  # The other stores have 180 GB.
    assert limits.is_undersized
