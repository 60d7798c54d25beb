# 1329. Three nodes on one disk counted on the same room

**Found by** a model reading the store's code.

**How it showed.** Each found room for its copy of a snapshot. Together they could take the 64 MB without which all three stop.

**Cause.** The room was checked only before the write.

**Fix.** It is checked again once the copy is synced, before that gets its name.

**Test.** `test_three_nodes_on_one_disk_do_not_take_the_logs_room_between_them`.

**Cost.** One more `statvfs` for each copy.
