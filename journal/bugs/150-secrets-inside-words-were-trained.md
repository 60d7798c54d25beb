# 150. Secrets that a rule found were trained, after the fixes of bugs 61 and 62

**Mended**, with a limit: an example is skipped if a function finds a short name inside a longer word.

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
So for a while a function that finds a name between any two letters was taken to say nothing of a longer word.

**That was undone**, since it trained `Tomsmith` again, as a review of the changed tests found, and that is the worse bug. A secret that a rule has found is then in an
adapter, in silence and for good. A skipped example is counted, stays on the device, and is trained once the function is narrower. The document gives one that still finds the Okafors, `Ann_Lee` and Chinese names.

**No fix** for the skipping of `Tomorrow` under a bare list of names: nothing in the text or the list tells it from `Tomsmith`. Nor would a dictionary, since it is also Tom Orrow's user name.
The same text and the same function then need opposite answers, so the user is asked.

**Test.** `tests/device/test_spellings.py`.

**Cost.** A function that finds a short secret inside a longer word or number loses that example. `fleettune check` and `status` count them.
