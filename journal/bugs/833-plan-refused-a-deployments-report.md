# 833. `plan --like` gave a false reason for refusing a deployment's report

**Found by** a model running a pilot on real data.

**How it showed.** It said that a night with 14,932 tokens merged had not trained.

**Cause.** It needs the split servers' CPU time, which only the emulator measures.

**Fix.** It says so, as does its help. A rate from the night's length would count the time in which servers waited for devices, so none is made up.

**Test.** `test_a_report_gives_the_servers_rate`.

**Cost.** None.
