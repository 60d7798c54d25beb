# 1380. A file that was trimmed while the state folder was lost was trained again

**Showed.** The application erased the oldest half of `day.jsonl` and appended more. 96 saved lines were acknowledged again in silence, which broke D1, D3 and P6.

**Found by.** The promise check, seed 1216, with `--devices 9 --nights machines,clock`.

**Cause.** A span had only chains, which any change to a file's beginning alters. A file that matched none was new.

**Fix.** A span also knows its last line and one at random. A file with its path and a known line is parked. See [the decision](../files-that-change-across-a-loss.md).

**Test.** `tests/device/test_files_changed_across_a_loss.py`. The expected failures there show what is left. Seed 1216 then parked 301 lines, which the check of F4 took for a breach. It now allows parked lines, but only where a disk was lost and the file halved.

**Cost.** The bookmark's format is 2, with 8 more bytes a span. The file's new lines are parked with the old, once. So is a new day's file that repeats a known line.

**Left.** A rewritten file is trained again if it keeps none of the known lines, has another path, is older than the spans, or repeats its own lines on an old disk that has never read it. In each case a new day's file, or a clone's own, can have the very same bytes and path, and must be trained. [The decision](../files-that-change-across-a-loss.md) weighs parking those too. A change of `--field` is mended as bug 1662.

## Closed in 0.4.0

**Fix.** By [the list of lines](../list-of-lines.md). A disk that takes a lost one's place has every line's hash, and not three for each span, so it judges a rewritten file as the lost one would have.

**Test.** `test_an_edited_file_has_only_its_new_lines_trained_under_any_name_on_any_disk` in `tests/device/test_catching_up.py`. It replaces those above.
