# 816. Four finished clones locked out all others

**Showed.** Seven machines were cloned with one state folder. Once four had finished, the others were told "too many calls at once". The round closed as done, and their examples stayed untrained.

**Found by.** A model testing clones.

**Cause.** A server takes four calls at once under one name. A coordinator holds the call of a device that waits to measure, to rehearse or for company, and the device calls again at once. So four clones kept all four places.

**Fix.** A coordinator holds one such call of each name (`coordinator/holds.py`), and tells the others to wait as long by themselves. The queue for slots already had one of each name, so two places stay free for any number of clones.

With that alone the script still failed twice, on the rate limits that clones share:

- A clone's presence was recorded only if the limit allowed, and the round closed on one that lost every draw for 30 s. A known twin's presence is now always recorded. There are at most 16, each once in 10 s.
- A clone's report and its ticket each counted against the limit, so with seven calling none had both, and a night saved nothing. A call now counts once. Clones would then have ended one another's legs more often, so a leg names its state folder, and a clone that had called before it began waits for it.

**Test.** `tests/coordinator/test_holds.py` and `test_twins.py`.

**Cost.** All clones but one hear of company, or of the close, a few seconds later. `Assignment` and `Twin` have one more field each.
