import contextlib
import itertools

import pytest

from bodega.ledger.retained_models import add_retained_model
from bodega.protocol.ledger_messages import ModelSlice, ModelVersion
from tests.ledger.mean_ledger import Ledger


@pytest.mark.parametrize(("byte_count", "expected_count"), [(1024, 64), (2**26, 16), (2**34, 4)])
def test_history_is_bounded_and_thins_out_with_age(byte_count, expected_count):
    retained = ()
    for version in range(1, 3001):
        model = ModelVersion(version, bytes(32), 3 * version, slices=(ModelSlice(bytes(32), byte_count, ()),))
        retained = add_retained_model(retained, model)
        assert (len(retained), retained[-1][0]) == (min(version, expected_count), version)
    if expected_count == 64:
        versions = list(dict(retained))
        assert versions[-4:] == [2997, 2998, 2999, 3000]
        assert all(
            later - earlier <= max(1, (3000 - earlier) / 4) for earlier, later in itertools.pairwise(versions)
        )


@pytest.mark.parametrize(("rule_version", "expected_versions"), [(3, [1, 2]), (5, [0, 1, 2])])
def test_version_that_format_1_published_last_is_retained_from_rule_version_4(
    tmp_path, rule_version, expected_versions
):
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        ledger.publish_model()
        assert not ledger.live.has_left_format_1
        ledger.open_sessions(1, rule_version)
        for _ in range(2):
            ledger.submit_update(1)
            ledger.publish_model()
        assert ledger.live.retained_models == tuple((version, version) for version in expected_versions)
