# 1724. The inbox deleted a new namesake if `--field` dropped the fields that differ

**Found by.** A model testing the fix of bug 1527.

**Showed.** Under `--field parcel= --field time=`, a second `notes.jsonl` of other parcels added nothing and was deleted.

**Cause.** The records were hashed after `--field` had been applied.

**Fix.** The file's bytes are hashed.

**Test.** `test_a_file_that_differs_from_an_earlier_namesake_only_in_untrained_fields_is_kept`.

**Cost.** A repeat that is spelt or compressed otherwise goes to `rejected/` too.
