"""Loading the exclusions of many members takes linear time."""

from unittest import mock

from bodega.shard.exclusions import ReportFlag, SavedExclusions, ShardExclusions, TagSet
from tests.shard.shard_harness import create_tags


def test_load_counts_distinct_registered_tags_with_few_lookups_per_member():
    member_count = 60
    flags = bytes([ReportFlag.REGISTERED, ReportFlag.REGISTERED, ReportFlag.REPORTED])
    saved_members = [
        SavedExclusions(mock.Mock(member_number=number), create_tags([1000, number, 2000 + number]), flags)
        for number in range(1, member_count + 1)
    ]
    with mock.patch.object(TagSet, "find_rows", autospec=True, side_effect=TagSet.find_rows) as find_rows:
        exclusions = ShardExclusions(1, saved_members)
    assert exclusions.registered_tag_count == member_count + 1
    assert find_rows.call_count <= 4 * member_count
