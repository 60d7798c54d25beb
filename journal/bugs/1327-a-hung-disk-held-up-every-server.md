# 1327. A disk that hung as `up` started held up every server, and every command

**Found by** a model reading the store's code.

**How it showed.** With one store node's disk hung, `up` started nothing on that machine, and each command there waited for ever in silence.

**Cause.** Their checks looked at each node's folder on the main thread, with no limit.

**Fix.** Such a look is made on a thread, and given 3 s. A folder that does not answer is passed over, like one that cannot be read. Its node waits for it, and then makes the checks itself.

**Test.** `test_the_checks_of_up_and_of_a_command_pass_over_a_disk_that_hangs`.

**Cost.** While a disk hangs, a command on that machine takes 3 s longer. If `data` itself hangs, `up` says so after 3 s, and waits (`test_up_says_that_it_waits_while_the_disk_of_data_hangs`). That breaks no promise: its lock and every server's folder are there, so it is that machine which has failed, and F11 is about another's failure.
