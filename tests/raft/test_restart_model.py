import pytest

from tests.spec.spin import check_model, requires_spin

pytestmark = requires_spin


@pytest.mark.parametrize("defines", [["N=3", "RESTARTS=4"], ["N=5", "RESTARTS=2"], ["MARKS", "RESTARTS=2"]])
def test_restart_protocol_keeps_every_counted_quorum(tmp_path, defines):
    assert "errors: 0" in check_model("restart.pml", tmp_path, defines)


@pytest.mark.parametrize(
    "defines",
    [
        ["NAIVE"],
        ["PLAIN_MAJORITY"],
        ["N=5", "NO_FENCE"],
        ["N=5", "TRUST_RECOVERING"],
        ["MARKS", "LATE_MARK"],
        ["MARKS", "UNCHECKED_MARK"],
        ["MARKS", "NO_LINEAGE"],
    ],
    ids=str,
)
def test_model_rejects_weaker_protocol(tmp_path, defines):
    assert "pan:1: assertion violated" in check_model("restart.pml", tmp_path, defines)
