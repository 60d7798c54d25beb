# 61. Secrets passed the replacement

**Showed.** Numbers with narrow spaces, two spaces or full-width dashes, escapes in a call's arguments, keys and floats
were trained as they stood.

**Found by.** The review of `850ef65`.

**Cause.** The patterns listed a few separators and ran on the text as written, and only strings and integers were
searched.

**Fix.** `Spelling` gives a plain form of each text and the way back. Rules run on that, and replacements are written
into the original. Keys and floats are searched too. Dates and times are blanked out first, so that a card beside one is
taken whole.

A count, a price or an expiry month after a number used to be replaced with it, so that "3 times" became "8 times". Up to
three digits now stay if they are set apart from a number that is whole without them. Digits before a number are still
taken, since they may be a country's code.

**Test.** `tests/device/test_spellings.py`: generated text for both halves, and hostile lines.

**Cost.** Text that is not ASCII is read a character at a time. An application's function may be called up to three
times for a text.
