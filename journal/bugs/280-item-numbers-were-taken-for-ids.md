# 280. Lines whose `"id"` was an item's number were left out

**Mended** by [an identity for each example](../example-identity.md). An `"id"` is part of a line's content and no more. Only `--files unique` makes equal lines one example. Test: `test_with_replace_each_days_file_is_trained_whole_and_once`. What follows is of release 0.1.0.

**Showed.** Each day had 80 draws from a stock of 400, and replaced the last. By the third night 28 were called saved, and never trained.

**Found by.** A tester of the fixes for bugs 217 and 252, which caused it.

**Cause.** Both took an equal line with an `"id"` for the same example.

**Fix.** A file in which such lines repeat has no ids of its own. Bug 252's fix asks for the same position as well as the same content.

**Was open** where a day's file has no item twice. It is then just like a saved file with ids that was filtered and added to, which [bug 239](239-lines-with-ids-turned-unsure.md) needs to be called saved. With a stock of 2,000, about one line in 80 was left out.

**Test.** `test_lines_whose_id_is_an_items_number_are_all_trained`. `test_a_list_whose_ids_are_its_items_numbers_is_trained_each_day` is an expected failure.

**Cost.** A file with ids of its own, in which over one line in a thousand is written twice, is treated as one without.
