# 403. An old disk revives a stolen key

**Showed.** A device's key was stolen and replaced. Its old disk was then put back, and it was given a new token. The thief's calls were answered again, 67 times (seed 616, row S5).

**Found by.** [The promise check](../promise-check.md#the-rows-that-had-no-night).

**Cause.** A device joins with whatever key its disk has, and a new token lets a replaced key in again.

**Fix.** The ledger never takes a replaced key back. A device that offers one with a fresh token for its name is told so, and makes a new key.

**Test.** `test_the_lost_key_gets_no_ticket_saves_nothing_and_cannot_join_again`.
