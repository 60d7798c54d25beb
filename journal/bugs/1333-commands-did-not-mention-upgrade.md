# 1333. Against an earlier release's running servers, commands did not mention `upgrade`

**Found by** a model testing upgrades. It is the first half of K41.

**How it showed.** On a machine with no store folder, `status` advised `fleettune up` though 0.1.0's servers ran. Against 0.2.0's, it advised a new deployment.

**Cause.** Only the folders' format led to that advice.

**Fix.** So does a ledger of earlier rules, and a store that does not answer while all its nodes say that they are well.

**Test.** `test_a_command_from_another_machine_says_that_running_servers_need_the_upgrade`.

**Cost.** None.
