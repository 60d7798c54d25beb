# 758. A held night's labels were released in a task that was founded during it

**Found by** a model testing releases.

**How it showed.** A task was declared while another's night of wrong labels was open. That night was held. The new task was released, and gave the wrong label for 40 of 40 notes.

**Cause.** A new cluster began from its parent's head, which had had no verdict.

**Fix.** It begins from the parent's baseline: the last version that passed, or else the base model. The audit's lines name that version as its origin.

**Test.** `test_a_cluster_founded_during_a_held_night_has_none_of_its_labels`.

**Cost.** A cluster that is founded in the middle of a fleet's first night starts from the base model, and not from what its parent has learnt so far. The effect on its loss was not measured.
