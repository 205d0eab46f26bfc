"""Open bugs of the sources; see docs/known-bugs.md."""

import pytest

from tests.sources.test_misread_structure import CHATS
from tests.sources.test_run_identity import CHAT_RECIPE, read_identities


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K442: a run of 0.5.0 tags no tools")
def test_existing_run_separates_the_chats_of_two_members_that_differ_only_in_tools():
    sources = [[{"messages": CHATS[0], "tools": [{"name": name}]}] for name in ("find", "lend")]
    first, second = (read_identities(rows, 3, text_field="messages", recipe=CHAT_RECIPE) for rows in sources)
    assert first != second
