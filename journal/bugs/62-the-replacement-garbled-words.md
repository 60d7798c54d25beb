# 62. The replacement garbled other words

**Showed.** A customer called Ed made `crushed` into `crushnx`, and account 12 changed `120 kg`.

**Found by.** The review of `850ef65`.

**Cause.** A secret's letters were replaced wherever they occurred.

**Fix.** Outside the place where a pattern matched, a short secret is replaced only as a whole word or number. Scripts
without capitals have no such edges, so there it is replaced anywhere.

That first left `the Smiths`, `Anns`, `annlee` and a short code inside a word as they stood, which the old code hid. A name
with an s after it, a name's words run together, and a code of letters and digits are now mentions too.

**Test.** `tests/device/test_spellings.py`, `test_a_word_or_a_number_that_only_holds_a_secret_s_letters_stays`.

**Cost.** A name of under six letters was left where it is part of any other longer word, as in `Tomsmith`: nothing tells
that from `Tomorrow`. If the function finds it there, the example is now skipped.
