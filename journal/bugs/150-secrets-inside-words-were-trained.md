# 150. Secrets that a rule found were trained, after the fixes of bugs 61 and 62

**Showed.** A function found `bob` in `userbob`, or `Tom` in `Tomsmith`, and the text was trained as it stood. A comparison with
the code from before those fixes, on 120,000 generated texts, also showed a card before a dot and more digits, and an address
whose name is in two scripts.

**Found by.** A search of the device and the model's readers.

**Cause.** A function gives no places, and a short secret was replaced only as a whole word. The card was taken for a decimal.

**Fix.** The rules are asked again about the replaced text. If a function still finds one of its secrets, the example is skipped,
with a reason. Replacing it would bring bug 62 back. The card and the address are found. What else the old code took and this does
not reads as a decimal or a time, or is a count after a whole number, as `docs/privacy.md` says.

**Then: that fix dropped honest examples.** A function that tests `name in text` and knew a Tom lost every example labelled `Tomorrow`.
With an Ed it lost all whose instruction had `Edge`, and with 16 short names 472 of 960 paragraphs of prose. The function that the document
then advised, with `\b` at both ends, trained `Tomsmith` all the same, and also `the Okafors`, `Ann_Lee` and every name in Chinese text.
So a function that finds a name between any two letters is taken to say nothing of a longer word, as since bug 62, and the document has its
old function again. What a function picks out by its surroundings, and any number, still has its example skipped.

**No fix** for `Tomsmith` under a list of names: nothing in the text or the list tells it from `Tomorrow`. A pattern, or a longer list, hides it.

**Test.** `tests/device/test_spellings.py`, in which `test_a_listed_name_is_not_trained_inside_a_longer_name` is expected to fail.

**Cost.** A function that finds a short number inside a longer one loses that example. `fleettune check` and `status` count them.
