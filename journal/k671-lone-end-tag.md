# K671: an earlier answer such as `reasoning </think> answer` is refused

**Found by** a model testing recipes. It is open. [K581](k581-answer-before-reasoning-tag.md)'s fix caused it, and 0.5.0 trained such chats.

**Cause.** Text before a lone `</think>` that follows a space, a quote or a parenthesis counts as an answer, which the template must keep.

**Why it stays.** `Close the block with </think> and answer` has the same form, and the template drops its first words. Accepting the form would reopen K581 for it. Requiring the end of a sentence before the tag would still accept `It is noon. </think> ends a block`, and refuse `so 2 + 2 = 4 </think> Four`.
Nothing else in a chat separates the two, and a wrong guess loses an answer for good, whereas the refusal precedes any harm. The error advises adding the opening `<think>`.

**Test.** The expected failure `test_a_template_may_drop_earlier_reasoning_whose_lone_end_tag_follows_a_space` in `tests/integrations/test_recipe_text.py`. A fix also replaces the test before it, which requires the refusal.
