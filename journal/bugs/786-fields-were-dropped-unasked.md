# 786. Fields were dropped unasked, and `"train": 0` was trained

**Found by** a model running a pilot on real data.

**How it showed.** `--field output=reply` dropped a line's `prompt`, and `--field text=sentence` its `label_text`. Questions were trained without their numeric `choices`, their `article` or their `schema`. `check` ended with 0.

**Cause.** A list of names stood for "the answer depends on this". `--field` deleted whatever could win over the named shape. A mark was compared with `False` by identity.

**Fix.** `model/unused.py` judges an untrained field by what it holds: several words, or a list, make the line broken until `--field` puts it in or passes it over. A field that could win over the named shape is judged in the same way. A `train` of 0 or "no" is heeded.

A stricter reading changes which lines a followed file has, so a file that 0.2.0 had saved would have looked new. A device now stores the version of the reading with each file's fields, and finds its saved lines by reading the file once more as 0.2.0 did.
An example that 0.2.0 queued is trained as it was confirmed, since its owner may have deleted the copy, unless it is marked as bad.

**Tests.** `test_a_line_with_untrained_sentences_lists_or_choices_is_broken_until_they_are_passed_over`, `test_naming_one_field_drops_no_other_unasked`, `test_a_line_whose_train_is_0_or_no_is_broken`, and `tests/upgrade/test_lines_read_anew.py`.

**Cost.** Lines with a harmless remark need `--field NAME=`, which is a step in the changelog. Each followed file is parsed once more after the upgrade.
