# 816. Four finished clones locked out all others

**Showed.** Seven machines were cloned with one state folder. Once four had finished, the others were told "too many calls at once". The round closed as done, and their examples stayed untrained.

**Found by.** A model testing clones.

**Cause.** A server takes four calls at once under one name. A coordinator holds the call of a device that waits to measure, to rehearse or for company, and the device calls again at once. So four clones kept all four places.

**Fix.** A coordinator holds one such call of each name (`coordinator/holds.py`), and tells the others to wait as long by themselves. The queue for slots already had one of each name, so two places stay free for any number of clones.

**Test.** `tests/coordinator/test_holds.py`.

**Cost.** All clones but one hear of company, or of the close, a few seconds later.
