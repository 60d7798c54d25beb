# 09. A new replica forgot how many passes are usual

**Showed.** After a restart, one slow thief in the tail counted as a mixture of the fleet, and cost 0.17.

**Found by.** The review of `850ef65`.

**Cause.** The ledger carried the usual step's tokens, and not its passes.

**Fix.** Both are stored with the lead (see 03), and so are the correlations that a cautious step needs.

**Test.** `tests/aggregator/test_owner.py`: a lone device's step is the same under a new owner.

**Cost.** That of 03.
