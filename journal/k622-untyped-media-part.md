# K622: a collator's chat with an untyped image part was refused

**Found by** a model testing the training fixes. It was a regression of the check of collators (K426), and was never released.

**Cause.** Only a part's `type` exempted it as media, so the path in `{"image": "map.png"}` counted as text that the template omits.

**Fix.** A part without a type and without text is media if it has a key of that name.

**Test.** `test_a_media_part_without_a_type_is_no_text_unless_it_has_one` in `tests/integrations/test_recipe_text.py`.
