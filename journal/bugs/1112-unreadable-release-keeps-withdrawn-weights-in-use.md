# 1112. Withdrawn weights stayed in use while the rollback's target could not be read

**Showed.** By reading, and then in a test whose coordinators answered every call but those for the release's pieces.

**Found by.** A model testing the fixes to adapters.

**Cause.** The device asked for the piece for ever, and puts a stand-in in the place of withdrawn weights only once a download has failed. It did not train meanwhile either.

**Fix.** After six tries at each coordinator it makes sure that one answers, tries once more, and gives up until its next call. `fetch` then fails with the reason.

**Test.** `test_withdrawn_weights_leave_though_the_release_cannot_be_read` in `tests/gate/test_mishaps.py`.

**Cost.** None.
