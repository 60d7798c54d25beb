# 1028. `--field` dropped what lay beside a prompt in a list, and templates stored junk

**Found by** a model testing the fix of 965.

**How it showed.** `prompt=q.0.stem` lost `q.0.choices`. A template stored a float32 NaN, an object's address and an array's `str`. A named tuple `(Label, Text)` was stored the wrong way round.

**Cause.** The search for siblings opened no list. Templates refused a list of bad types and spelt all others with `str`. Names were compared with their case.

**Fix.** Lists are opened. A template takes what JSON spells, numpy's values as Python's, and dates, decimals, UUIDs and paths, and refuses the rest.

**Test.** `tests/model/test_unwritten.py`.

**Cost.** An application must turn any other object into text itself.
