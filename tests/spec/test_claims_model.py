import pytest

from tests.spec.spin import check_model, requires_spin

pytestmark = requires_spin


def test_claim_protocol_is_safe_and_settles(tmp_path):
    assert "errors: 0" in check_model("claims.pml", tmp_path)


@pytest.mark.parametrize(
    ("bug", "expected_error"),
    [
        ("SKIP_FENCE", "assertion violated"),
        ("SKIP_OVERLAP", "assertion violated"),
        ("REORDER_EVENTS", "assertion violated"),
        ("GRANT_EXPIRED", "invalid end state"),
    ],
)
def test_model_finds_planted_bug(tmp_path, bug, expected_error):
    assert f"pan:1: {expected_error}" in check_model("claims.pml", tmp_path, [bug])
