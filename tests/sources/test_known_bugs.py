"""Open bugs of the sources; see docs/known-bugs.md."""

import pytest

from bodega.protocol.errors import InputError
from tests.sources.test_misread_structure import CHATS
from tests.sources.test_run_identity import CHAT_RECIPE, read_identities


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K442: a run of 0.5.0 tags no tools")
def test_existing_run_reports_a_chat_that_differs_only_by_having_tools():
    rows = [{"messages": CHATS[0]}, {"messages": CHATS[0], "tools": [{"name": "find"}]}]
    with pytest.raises(InputError, match="an earlier record has the same messages"):
        read_identities(rows, 3, text_field="messages", recipe=CHAT_RECIPE)
