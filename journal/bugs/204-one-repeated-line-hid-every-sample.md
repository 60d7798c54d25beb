# 204. One repeated line hid all of a bookmark's samples

**Showed.** After a lost state folder, a device logged one scan twice. A saved file then came back, whole, and all 192 of its examples were acknowledged again.

**Found by.** A tester of the clients.

**Cause.** A device with no repeats takes single lines as samples. They were sought only while it still had none.

**Fix.** Both kinds of sample are always sought.

**Test.** `test_a_saved_file_is_known_on_its_return_though_a_line_has_since_been_written_twice`.

**Cost.** If a device had no repeats before a loss, a new file that honestly repeats a sampled line is unsure.
