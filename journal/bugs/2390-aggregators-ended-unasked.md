# 2390. Aggregators ended 29 times in a large night, and nobody could say why

**Showed.** In [the night of 100,000 devices](../hundred-thousand.md) clusters were taken over 130 times, and aggregators ended unasked 29 times. Only the count came back from their machines.

**Cause, as far as it can still be known.** Their logs are gone, so the night's source was put under the same kind of load: an owner with many unanswered legs, and the questions that those legs' check-ins bring.
It answered each question by a look at every leg, and took the next without letting its event loop turn. So it stopped beating, and lost its cluster to a peer, which the questions then stopped too.
After 120 s the watchdog ended it with code 70. The stack that it left was in `Stepper.settle`, under `answer_coordinators`.

| One run each, with two aggregators on three busy cores | Legs | Questions a second, at most | Takeovers | Ends |
| --- | --- | --- | --- | --- |
| That night's source, for 240 s | 10,000 | 4,000 | 3 | 0. One loop stood still for over a minute |
| The same, for 160 s | 25,000 | 6,000 | 2 | **1** |
| Today's source, for 140 s | 25,000 | 6,000 | 0 | 0 |

The night had 29,000 such legs in three clusters, for 1,600 s, and each of its check-ins asked up to twelve times. That fits 29 ends, but does not prove that all had this cause.
The old source also ended at a call that gRPC broke off. That is mended, and was not seen here.

**A wrong guess** was that no turn of the loop could last two minutes, since it reads no new questions meanwhile. But a turn ends only once all that were waiting are answered, and more wait after each.

**Fix.** That of [bug 810](810-a-backlog-of-updates-jammed-an-aggregator.md) had already removed the cause. What was missing was the reason.
A supervisor now prints it, and keeps it in `endings.jsonl` with the log's last lines. The emulator brings it back from every machine, as `why_crashed` in `emulation.json`.

**Tests.** `test_the_reason_for_a_servers_end_is_said_and_kept`, and `test_an_owner_answers_a_repeated_question_once_and_does_other_work_between_answers`. `python -m benchmarks.robustness.questions 25000` is the load.
