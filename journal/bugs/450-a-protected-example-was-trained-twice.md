# 450. An example under `privacy.epsilon` was trained twice

**Showed.** With the real commands, but for the last:

| History | Trained again |
| --- | --- |
| A rebase from ε = 4 to 2, and a wipe | 20 of 20 |
| A wipe, a night with an empty data folder, and the file back in another order | 20 of 20 |
| A kill in mid-leg, a wipe, and a night on which that file could not be read | all 15 stored passes |
| `notes.json` removed, as the message for a damaged one suggests, and a restore | 20 of 20 |
| A depot's device that takes a new name and finds its former one | any that it had begun of its later files |

**Cause.** A rebase threw away the bookmark. A disk that was behind parked only the rows that it could see. Whether it had trained under ε was noted apart from the rows. A newcomer freed its later files.

**Fix.** A rebase from one ε to another, or to a new model under ε, keeps each device's place. `examples.db` records the paths that were out of reach, and whether ε is set. A newcomer's files stay parked.

**Not chosen.** Parking until a reading is whole would let one unreadable file park every later night. Files' times prove nothing after a copy.

**Limits.** A file that was absent beside readable ones looks new when it returns. So do the examples of a device that is not recognised under its new name. To tell, the ledger would have to keep a note of every example.

**Test.** `tests/device/test_spent.py`, `test_forerunners.py`, and `tests/security/test_differential_privacy.py`.

**Cost.** A device that is wiped while its data folder is empty parks the first files that it finds there, though they may be new.
