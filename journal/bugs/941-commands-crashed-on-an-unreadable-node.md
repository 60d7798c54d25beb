# 941. With one node's folder unreadable, commands ended in a traceback

**Found by** a model a model testing the fixes to the store.

**How it showed.** `status`, `scrub` and `revoke` crashed, though two nodes were sound.

**Cause.** The fix of 734 spared `up`, and not the commands, which check each local node's format too.

**Fix.** They pass over a folder that cannot be read.

**Test.** `test_a_command_reaches_the_store_though_one_nodes_folder_cannot_be_read`.

**Cost.** None.
