# 1328. `up` ended if all of `data` was read-only

**Found by** a model testing the store.

**How it showed.** The machine's coordinator, aggregator and split servers did not start, though only a store node needs to write there.

**Cause.** `up` opened its lock for writing, to note its process id.

**Fix.** On a read-only disk it locks the file without writing. `reload` and `restart` check that the process which the file names has it open, so they never signal another.

**Test.** `test_up_starts_on_a_read_only_disk_and_no_other_process_is_taken_for_it`.

**Cost.** Such an `up` takes no `reload` or `restart` until it is started again.
