# NN. Secrets that a rule found were trained, after the fixes of bugs 61 and 62

**Showed.** A function found `bob` in `userbob`, or `Tom` in `Tomsmith`, and the text was trained as it stood. A comparison with
the code from before those fixes, on 120,000 generated texts, also showed a card before a dot and more digits, and an address
whose name is in two scripts.

**Cause.** A function gives no places, and a short secret was replaced only as a whole word. The card was taken for a decimal.

**Fix.** The rules are asked again about the replaced text. If a function still finds one of its secrets, the example is skipped,
with a reason. Replacing it would bring bug 62 back. The card and the address are found. What else the old code took and this does
not reads as a decimal or a time, or is a count after a whole number, as `docs/privacy.md` says.

**Test.** `tests/device/test_spellings.py`.

**Cost.** A function that tests `name in text` now loses the examples with `Tomorrow` if it knows a Tom. `fleettune check` and
`status` count them, and the document's function looks for whole words.
