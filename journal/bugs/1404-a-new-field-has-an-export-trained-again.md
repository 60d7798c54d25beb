# 1404. A new field has an export trained again

**Found by.** A model testing the fixes of 1222 to 1225.

**Showed.** Under `--files unique`, a device got another `--field`, and its next sorted export came before its next round. That night saved 152 examples, of which 38 were new.

**Cause.** Rows passed over a change of fields only to a file that began with them in their order. Otherwise digests were compared, and the new fields had changed them all.

**Fix.** Under `unique` a new file is also read by each gone file's fields, and a line takes over the row that has its former digest, wherever it stands.

A leg that was cut off just before both changes was still taught twice, since only saved rows moved. Its rows now move too.

**Test.** `test_an_exports_lines_are_known_in_any_order_under_other_fields`, and the case `field and export` of `test_a_cut_off_legs_lines_are_replayed_after_their_file_has_changed`.

**Cost.** A join for each new file, while rows of other fields are remembered.
