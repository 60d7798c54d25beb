# New. New lines whose "id" was an item's number were left out

**Showed.** Each day's file replaced the last with 80 draws from a stock of 400, and `"id"` was the item's number. On the third night 28 new lines were called saved and never trained.

**Found by.** A tester of the fixes for [bug 217](217-a-few-repeats-explain-a-whole-file.md) and for a deleted copy, which caused it together.

**Cause.** Both took any `"id"` for the example's own. One made every match unsure, and the other called an unsure line saved once a twin had left.

**Fix.** Neither trusts the ids of a file that has a line twice.

**Test.** `test_lines_whose_id_is_an_items_number_are_all_trained`.

**Cost.** A file with ids of its own and a line written twice is treated by those two rules as one without ids. A file of items' numbers in which none happens to repeat is still taken at its word: with a stock of 2,000, about one line in 80 was left out.
