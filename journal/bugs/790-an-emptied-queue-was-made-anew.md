# 790. An emptied queue was made anew

**Found by.** A model testing devices.

**Showed.** With `examples.db` cut to no bytes, `queue` said "no examples", where 100 had waited.

**Cause.** A new database began as an empty file, so the two looked alike.

**Fix.** It is made under another name, and renamed once it is whole. An empty one is refused as damaged.

**Test.** `test_a_queue_that_is_cut_to_no_bytes_is_refused_as_damaged`.

**Cost.** An empty file that 0.2.0 left on a full disk must be removed by hand, as the message says.
