# 831. The loss on three devices' held-back examples is one device's

**Showed.** One of three devices had harder work. The verdict gave a loss of 0.001 on 24 held-back examples. Their mean was 0.484.

**Found by.** A model running a pilot.

**Cause.** The figure is `consensus`, which clips the highest and lowest devices' means so that a liar cannot move it. With three devices that leaves the middle one's. The words call it the loss on all the examples.

**Open.** No fix was tried. The verdict should give the mean, or say what its figure is.

**Test.** An expected failure in `tests/ops/test_open_bugs.py`.
