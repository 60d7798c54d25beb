# 124. A late retry of a saved update was refused

**Showed.** A device that missed its acknowledgement, and was then away for seven rounds, was told `leg_void`: that its update is in no version. It was in one.

**Found by.** A walk through the known faults.

**Cause.** The ledger forgot every answer after seven rounds.

**Fix.** It keeps the answer to each device's latest saved update. A device has one update in its outbox, so only an old disk can ask about another.

Such an answer outlasts what the ledger knows of its night, and `status --update` called it merged even if that night had been held. After 14 rounds it now says only that it was saved (`tests/ledger/test_set_aside.py`).

**Test.** `test_a_devices_latest_saved_update_keeps_its_answer_however_long_it_is_away`.

**Cost.** A number for each device in the ledger's state, and an answer for each that has saved nothing in seven rounds.
