# New. Lines whose `"id"` was an item's number were left out

**Showed.** Each day had 80 draws from a stock of 400, and replaced the last. By the third night 28 were called saved, and never trained.

**Found by.** A tester of the fixes for bugs 217 and 252, which caused it.

**Cause.** Both took an equal line with an `"id"` for the same example.

**Fix.** A file in which such lines repeat has no ids of its own. Bug 252's fix asks for the same position as well as the same content.

**Test.** `test_lines_whose_ids_are_only_their_items_numbers_are_trained_as_any_repeats_are`.

**Cost.** Where items are so many that a day's file has none twice, they still pass for ids: that is [bug 159](159-a-days-part-of-a-list-is-called-saved.md)'s remainder.
