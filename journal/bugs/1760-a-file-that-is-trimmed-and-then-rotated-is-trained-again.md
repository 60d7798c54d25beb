# 1760. A file that is trimmed and then rotated is trained again

**Found by.** The last promise check, seed 70909.

**Showed.** An application erased the oldest half of a saved file and appended to it. It was rotated before the device read it again. 296 of its old lines were acknowledged a second time, and five held-back ones were trained. The device's log said that they equalled lines of other files. Nothing was lost, and no disk was.

**Cause.** Under `--files append` equal lines are doubted only under the same path, and a file is otherwise known by its beginning. This one had lost both.

**Fix.** `moved_rewrites.py` links such a file to its former state, and the doubt follows that link as well as the path.

| A new file | Its lines that equal saved ones are unsure |
| --- | --- |
| has a rotated name of one that has just gone | all, as under the same path |
| has a rotated name of one that went earlier, and begins with its end | all |
| has another name, and begins with the end of one that has just gone | those of that end |

An end counts only if the former file has that run of lines nowhere else. Otherwise an application with five different lines would have one in five of its new files doubted. It must also have a rare line (1900).

The first try doubted only the lines that a rotated file had when it was found. A copy in progress then had its later lines trained again, which an existing test showed. It also doubted the mended line of a file that `realigning.py` had judged.

**Left.** Under a name that is not logrotate's, a file that was sorted or filtered, or that kept only an end which the former file repeats, or that turns up a reading after that went, has the same bytes as a new day's repeats. It is trained as a copy is, and the log says so.

**Test.** `test_the_saved_lines_of_a_trimmed_file_are_not_trained_again`, and `tests/device/test_moved_rewrites.py`.

**Cost.** A new file that begins by chance with the last line of one that has just gone has that line unsure, if that is rare. A new day's repeats under a rotated name can be unsure (1901). While files both go and come, their digests are in memory, at 8 bytes a line.
