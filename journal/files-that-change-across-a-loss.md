# Files that change while the state folder is lost

Bugs 1232, 1233 and 1380 had one cause: a span that no file matched was taken to have gone, and every file that matched no span to be new.
Now such a span parks the files that may have its lines, at every reading (`device/examples/unmatched.py`).

The fullest bookmark had 1,322 of its 1,536 bytes, which leaves 8 for each of 24 spans. Only the chosen option was built; the others were judged on paper.

| Option | For | Against |
| --- | --- | --- |
| Park whatever has the span's path | No new format, and misses no rewrite in place | Parks the new day's file after every loss of a whole disk, and a clone's every night |
| A filter of all lines | Parks only the old lines | About 10 bits a line, and there is room for 1,700 bits |
| The last line alone | Finds trimming and sorting | A filter that drops a share p of the lines escapes with a chance of p, or p² with the first line |
| **The last line, the line of least hash, and the file's first** (chosen) | p³. Two spans join without the rows. 1,514 bytes | Parks the whole file. A new file that honestly repeats a known line is parked too |
| For 1233, salt the new disk's rows as the bookmark has them | No lines to settle | Rewrites chains that copies and notes of legs refer to |

Three limits keep honest repeats from being parked night after night.

- Under `append` a span judges only the first file that it meets at its path.
- A disk that has trained may be a clone, whose own file has its twin's path. There a known line counts only if the file repeats no line, or the disk saw it rewritten.
- A span of 0.2.0 knows no lines, so its path is enough, but only on a disk that has trained nothing.

**What is left.** A file that keeps some saved lines and none of the known ones gives the same hashes as a new day's file. No bookmark of this size tells the two apart, so only the first option would close that.
A depot's device that has also lost its name doubts no file later than those it has proved, since a neighbour could have made that bookmark.
