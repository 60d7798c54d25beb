# 403. An old disk revives a stolen key

**Showed.** A device's key was stolen and replaced. Its old disk was then put back, and it was given a new token. The thief's calls were answered again, 67 times (seed 616, row S5).

**Found by.** [The promise check](../promise-check.md#the-rows-that-had-no-night).

**Cause.** A device joins with whatever key its disk has, and a new token lets a replaced key in again.

**To see it.** The night `thieves` of `make promises`, when a robbed device then draws an old disk. It has no test of its own. A device that is told `not_enrolled` could make a new key before it joins.
