import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from tests.security.fuzz_targets import TARGETS


@pytest.mark.parametrize("name", TARGETS)
@settings(derandomize=True, deadline=None, max_examples=200)
@given(edits=st.binary(max_size=12))
@example(edits=b"")
def test_damaged_input_gives_a_typed_error_or_the_right_value(name, edits):
    TARGETS[name](edits)
