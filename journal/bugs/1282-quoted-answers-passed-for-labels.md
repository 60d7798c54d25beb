# 1282. A small device waited, since its free answers repeated by chance

**Found by.** A simulated fleet of 200. It was a known issue.

**Showed.** Two devices with 17 and 23 questions about routes were refused on the first night.

**Cause.** Answers that repeat are taken for labels. These repeated because the places that they quote did.

**Fix.** If every answer has a token of its own prompt that most prompts lack, the run is also read with each answer once, and the better reading counts. Four fixes that only allowed for chance each mixed more tasks ([the trials](../awkward-queues.md)).

**Cost.** None was measured.

**Left.** Free answers that quote nothing can still repeat by chance. Such a device keeps its examples. One of 9,600 did so on fresh seeds, with 24 examples.

**Test.** `test_no_small_device_waits_for_a_cluster`. The first fix took labels that every prompt lists for quotes: `test_labels_that_every_prompt_lists_do_not_pass_for_quotes`.
