# 2014. Progress let an application delete examples that were not trained

**Found by** a model's review of the design.

**How it showed.** While a function for secrets raised, a list of 100 examples had the progress `(0, 0)`. The docstring said that a source may be deleted once the two are equal.

**Cause.** `usable` left out whatever could not be trained that night. So did a file whose lines were all broken, as under a wrong `--field`. A file that could not be read was not listed, and a trainer that had read nothing yet said `(0, 0)`.

**Options.**

| | Programs that test `acknowledged == usable` | Programs that unpack the pair |
| --- | --- | --- |
| A third field, and `may_delete` | Still delete | Break |
| Count only the lines on which a function raised | Still delete a file under a wrong `--field` | Work |
| **Count all that is left out as `usable`** | Safe | Work |

**Fix.** The third. `Progress` is still a pair, and has `skipped` and `may_delete` as attributes. A source that has not been read counts as one skipped line.

**Test.** `tests/device/test_progress.py`.

**Cost.** A source with a line that can never be trained is never called deletable. An application that does not care for such lines can test `acknowledged + skipped == usable`.
