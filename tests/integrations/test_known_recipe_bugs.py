"""Expected failures for the open bugs of recipes in docs/known-bugs.md."""

import pytest

from bodega.client.sources.identity import InvalidRecordError
from tests.integrations.test_recipe_text import QUESTION, render_record

CONTENT_TEMPLATE = "{% for m in messages %}{{ m.content }}{% endfor %}"


@pytest.mark.xfail(strict=True, raises=InvalidRecordError, reason="K624: the rendered copy is not counted")
def test_reasoning_that_is_rendered_from_its_think_block_may_have_a_copy_in_reasoning_content():
    answer = {"role": "assistant", "content": "<think>Look</think>Noon", "reasoning_content": "Look"}
    assert answer["content"] in render_record([QUESTION, answer], CONTENT_TEMPLATE)
