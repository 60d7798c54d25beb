# 1330. A replaced machine could begin a ledger in a store that was emptied for a restore

**Found by** a model reading the store's code.

**How it showed.** A restore stops the successor, so an old machine that was left on started its servers. Those would write to the empty store, which `restore` then refuses.

**Cause.** The successor's silence was the only condition for starting again.

**Fix.** It also waits until the store holds a whole ledger, as a running server does.

**Test.** `test_a_replaced_server_does_not_start_on_a_store_that_was_emptied_for_a_restore`.

**Cost.** None.
