# 387. A copy of a deployment deleted the original's blobs from their bucket

**Showed.** A stopped deployment's folder is copied, and run on other ports as a trial. It has the same identity, so its sweep deletes the original's head. And a changed `store.s3_endpoint` was accepted, so blobs were confirmed into another server.

**Found by.** A tester.

**Mended.** A copy and a move look alike, so the operator is asked. Each store node's folder, address and endpoint are noted, and `up` refuses any other until the note is removed. A mark in the bucket would not do: whichever started first would win. A clone of a whole machine, with the same name and paths, is not seen.

**Test.** `test_nights_scrubs_backups_and_restores_work_in_every_place`.
