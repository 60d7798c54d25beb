# 816. Four finished clones lock out all others

**Showed.** Seven machines were cloned with one state folder. Once four had finished, the others were told "too many calls at once". The round closed as done, and their examples stayed untrained.

**Found by.** A model testing clones.

**Cause.** A server takes four calls at once under one name. A finished clone stands by to rehearse, and keeps one call open nearly all the time.

**Open.** No fix was tried. Give each machine its own name and state folder.

**Test.** An expected failure in `tests/coordinator/test_open_bugs.py`.
