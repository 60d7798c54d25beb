# 2411. A declared task leaves the census unchecked

**Showed.** A fleet of 46 real devices had two labelling tasks, and four labels on each device. An unrelated task was declared while its first census waited in doubt. Then 211 of 1,106 saved examples trained in the other task's cluster, and 1,057 waited.
Without that declaration, 43 of 1,788 did. Each is one run, on the small model.

**Found by.** A model that [checked the census](../checks-at-scale.md), and had written none of it.

**Cause.** A census is checked only while the fleet has no cluster. A declared task is one, so any large fleet that declares some of its tasks finds the others as release 0.3.0 did.

**Open.** A check could sort the strays alone, beside the clusters that exist. Or a fleet that has declared a task could be asked for the others, as a small one is. Until then, declare every labelling task.
