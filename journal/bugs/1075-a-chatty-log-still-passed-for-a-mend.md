# 1075. A chatty log still passed for a mend

**Found by.** A model testing the fix of 1029.

**Showed.** With ten broken lines to each example, 40 new lines were called saved.

**Cause.** The former file's broken lines were compared with the new one's runs of them.

**Fix.** As [1029](1029-a-new-log-was-taken-for-the-last-one-mended.md) now says.

**Test.** That of 1029, with ten to a run.

**Cost.** As 1029's.
