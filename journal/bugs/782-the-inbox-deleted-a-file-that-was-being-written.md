# 782. The inbox deleted a file that was being written

**Found by.** A model that reproduced a known issue: the rest of bug 301.

**Showed.** A device that did not run as root took another user's half-written file, and deleted it. 50 of 100 lines were lost.

**Cause.** Linux refuses a lease on another user's file, and that refusal was taken for "nobody is writing".

**Fix.** There are three answers: open, closed and unknown (`device/examples/writers.py`). Without a lease, inotify counts the opens of a file that was made while the device ran. A file that is still unknown is added, moved to `.kept/`, and deleted after the next boot. What it gains there is added to its batch.

A wait for the file to stay unchanged would be a guess. Holding the deleted file open loses its later lines in a crash. Leaving unknown files untrained would stop every application that runs as another user.

**Test.** `tests/device/test_inbox_writers.py`.

**Cost.** Unknown files take room until a reboot, unless the device has `CAP_LEASE`. If the device dies between adding such a file and moving it, and the file then grows, its first lines are added twice. A writer on another machine is not seen.
