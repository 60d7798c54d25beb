# 831. The loss on three devices' held-back examples is one device's

**Showed.** One of three devices had harder work. The verdict gave a loss of 0.001 on 24 held-back examples. Their mean was 0.484.

**Found by.** A model running a pilot.

**Cause.** The figure is `consensus`, which clips the highest and lowest devices' means so that a liar cannot move it. With three devices that leaves the middle one's. The words call it the loss on all the examples.

**Fix.** Every loss in a verdict is the mean of the examples that it names. The clipped vote still decides, and is shown beside it (764). Devices compare their own loss with the clipped one, to warn of badly answered examples, so the review keeps that as `usual_loss`.

**Test.** `test_the_loss_shown_is_the_mean_of_all_the_examples_and_devices_are_told_the_usual_one`.

**Cost.** A field in `Review`. One liar can move the loss that is shown, though not the verdict. Reviews from 0.2.0 keep their clipped figures.
