# K519: a chat was done without its numeric content

**Found by** a model testing the client. With Qwen3's template, 16 of 16 records were trained with an empty answer.

**Cause.** The check of K426 marked only strings, and marked a `function_call` only beside a blank content.

**Fix.** In a content without text, each number and boolean is replaced by a numeric marker. A content of 0 or false must also render differently from an empty one. A `function_call` is checked like a tool call.

**Tests.** `test_a_message_that_the_template_omits_is_invalid` and `test_a_number_is_valid_content_only_if_the_template_prints_it` in `tests/integrations/test_recipe_text.py`.

**Cost.** Two more renderings for a content of 0 or false.
