# 759. After `rebase --end-privacy` nothing was measured

**Found by** a model testing privacy.

**How it showed.** `init --set privacy.epsilon=4`, and later `rebase --end-privacy`. A night of wrong labels was then released unmeasured.

**Cause.** `init` wrote `held_back = 0`, which only ε requires, into the file as if the operator had chosen it.

**Fix.** The settings that ε fixes are left unset in the file, so they end with it. In a file that 0.2.0 wrote, nothing tells who chose that 0. So the rebase refuses it, and an operator who wants it writes it again afterwards.

**Tests.** `test_a_file_from_which_epsilon_is_removed_has_the_usual_votes_batch_and_epochs`, and `test_a_rebase_trains_no_example_again_on_a_wiped_device_unless_it_is_told_to_end_privacy`.

**Cost.** One refusal. A deployment that ended privacy under 0.2.0 has a step in the changelog.
