# 162. A device that had lost the adapter that it kept was offered nothing, for ever

**Showed.** By reading, and then with scripted devices. After a lost state folder or `rekey`, a device from which the release was withheld had no adapter. Each release was still compared with the lost one, and `status` said that nothing changes on it.

**Found by.** A tester of the operator's tools.

**Cause.** Nothing told the ledger of the loss.

**Fix.** A device that joins again is compared with the base model, as a newcomer is. While that is the better, `status` says that it has no adapter.

**Test.** `test_once_it_has_lost_what_it_kept_it_is_compared_with_the_base_model`.

**Cost.** It is not given the lost weights again, since promise 2 forbids their old number. One that joins again with its adapters intact is taken to have lost them.
