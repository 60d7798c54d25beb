# 167. A held night took a whole fleet back to the task that it had left

**Showed.** Four devices did damage for a night and route for two. Then their route prompts all got one damage label. The night was held, and yet every `adapter` now answered route prompts with "claims desk".

**Found by.** A tester of the fix for one device that goes back. That a device which does not measure moved at once was seen by the author of that fix.

**Cause.** A returning device moved unless the release knew its answers worse than it knew most devices', which were all spoilt. Nor did it take a released night, or a measurement.

**Fix.** Every device that is in one cluster and uses another's adapter needs a reason to move, and none moves on a night that is not released. The yardstick is the release's loss on earlier nights' examples, and a loss that only may be chance no longer passes, since a release can guess one label for every prompt.
A returning device is asked to measure. If it does not, it goes by those that use the same adapter, or else waits for its second night.

**Second fix.** If the former cluster's release happened to give the spoilt night's one label for those prompts, it seemed to know their answers. A tester saw four devices move so, on one seed of three.
Knowing them no longer counts where the users of one adapter have kept their prompts, and all of their held-back answers, at least four, fit other prompts as well as their own.
Each device alone is not asked for that: an honest one's few examples often have one label.

**Test.** `test_a_held_night_does_not_take_a_fleet_back_to_the_task_that_it_left`, `test_nor_does_a_spoilt_night_that_is_too_small_to_be_held`, `test_nor_does_one_that_happens_to_give_a_spoilt_nights_one_label_for_any_prompt` and `test_one_that_goes_back_alone_and_does_not_measure_moves_on_its_second_night`.

**Cost.** An honest return on a night that is held or unmeasured waits for the next released one. So does one whose prompts are as before, while all that is held back of it has one label. A device that changes task every night and never measures keeps one `adapter`, unless others that measure change with it. It has both under `adapters/`.
