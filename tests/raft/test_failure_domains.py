"""While one learner is still copying, the voters survive the loss of any one node or zone."""

import itertools

import pytest

from tests.raft.scripted_group import start_led_group


def move_voters(group, failure_domains, desired_voters, running_names):
    """Return the voters once the replicas `running_names` have taken every possible step."""
    for core in group.cores.values():
        core.desired_voters, core.failure_domains = tuple(desired_voters), failure_domains
    group.run_rounds(running_names, 200)
    (leader,) = (group[name] for name in running_names if group[name].leader)
    assert leader.commit_index == leader.log.last_index
    return set(leader.log.membership.voters)


@pytest.mark.parametrize("is_same_node", [False, True])
@pytest.mark.parametrize("replaced_voters", list(itertools.permutations("abc", 2)), ids="".join)
@pytest.mark.parametrize("is_second_dead", [False, True])
def test_learner_replaces_the_voter_of_its_own_failure_domain(replaced_voters, is_same_node, is_second_dead):
    first, second = replaced_voters
    zones = {"a": "a", "b": "b", "c": "c", "d": first, "e": second}
    domains = {name: (zone, "") if is_same_node else (name, zone) for name, zone in zones.items()}
    desired_voters = [name for name in zones if name not in replaced_voters]
    group = start_led_group(spares="de")
    running_names = [name for name in "abcd" if not (is_second_dead and name == second)]
    assert move_voters(group, domains, desired_voters, running_names) == set("abcd") - {first}
    assert move_voters(group, domains, desired_voters, [*running_names, "e"]) == set(desired_voters)


@pytest.mark.parametrize(
    ("zones", "expected_voters"), [("xyzxy", "abc"), ("xyzxx", "abc"), ("vwxyz", "abcd"), ("xxxxx", "abcd")]
)
def test_growing_group_skips_a_size_with_half_of_the_voters_in_one_zone(zones, expected_voters):
    domains = {name: (name, zone) for name, zone in zip("abcde", zones, strict=True)}
    group = start_led_group(spares="de")
    assert move_voters(group, domains, "abcde", "abcd") == set(expected_voters)
    assert move_voters(group, domains, "abcde", "abcde") == set("abcde")


def test_growing_group_counts_the_zone_of_a_voter_that_is_still_to_be_replaced():
    domains = {name: (name, zone) for name, zone in zip("abcdef", "yxzxxy", strict=True)}
    group = start_led_group(spares="def")
    assert move_voters(group, domains, "acdef", "abcde") == set("abc")
    assert move_voters(group, domains, "acdef", "abcdef") == set("acdef")
