# 915. A device that is paused in mid-download spends its byte cap twice

**Showed.** With `--mb-a-night 30`, and a pause over the opening of a round, a device moved 53.7 MB in that round. One that was restarted before it went on moved 28.3 MB.

**Found by.** A model testing devices.

**Cause.** The download goes on with no hello, and spends the rest of the old round's cap. The next hello starts the count at 0.

**Open.** No fix was tried. A device would have to ask for the round after each pause.

**Test.** An expected failure in `tests/ops/operator/test_open_bugs.py`.
