# 702. The death of a split server that passes orders on hangs its cluster

**Showed.** No step was taken for as long as it was watched, with every server up and no word in any log.

**Found by.** A model testing the weights on several machines.

**Cause.** As in bug 701, but with the two copies on different engines. The list of summed legs then had one twice, its length never matched, and the owner collected again for ever.

One control run hung too, so a second cause was looked for. Silence is judged by the connection, on which roll calls go on. A server whose work on an order ended in a cancellation, a decoding error or an internal error of gRPC sent no status, and its caller waited for an hour.
gRPC cancels a call when a write fails at certain moments, so a death below a relay can lead there. A test shows that hang. That the control run went this way was not shown.

**Fix.** Bug 701's. Each new try to collect names fewer passes than the last, so the loop ends. A call whose work is broken off is aborted, and a caller takes those errors for no answer.

**Test.** `tests/aggregator/test_step_protocol.py`, and `test_a_call_whose_work_is_broken_off_ends_while_others_are_answered`.

**Cost.** None.
