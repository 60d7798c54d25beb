# 1523. A rollback on a disk that stayed full ran no `--on-release`

**Found by.** A model testing devices.

**Showed.** The withdrawn weights were deleted, and the application went on answering from those in its memory.

**Cause.** It was told only of links that lead to an adapter, and there was no room for the stand-in.

**Fix.** An empty file notes that withdrawal, and the application is told of version 0 at that link.

**Test.** `test_the_application_is_told_of_a_rollback_though_the_disk_has_no_room_for_a_stand_in`.

**Cost.** A hook may be given a link that leads nowhere. If it fails for that, it is tried again.
