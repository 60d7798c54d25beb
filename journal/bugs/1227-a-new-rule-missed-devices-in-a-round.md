# 1227. A new rule for secrets missed every device that had begun its round

**Found by.** A model testing the device.

**Showed.** Two paused devices trained a secret after its rule was added and the servers were restarted. The release gave it back.

**Cause.** Only a hello had the rules, and a device in a round says none.

**Fix.** Every reply to a check-in or a vote has them, and so does the hello after a pause. A device that hears of a new one uses no ticket until it has read its examples again. It still answers the vote that it had promised, or the verdict would wait for it.

**Cost.** A field in two replies: 23 bytes each with the default rules.

**Left.** A leg or a measurement that is under way ends by the old rules.

**Test.** `test_a_rule_that_is_added_in_mid_round_holds_for_all_later_legs_and_votes`. The script is clean.
