# 991. A census ended without one of its strays, and their task had no cluster that night

**Found by** a model tracing a test that failed now and then.

**How it showed.** Two devices had a new task. In 1 of 58 runs both were refused, as having too little of it to found a cluster. The first guess, an unlucky draw of the fingerprints' noise, was wrong: the evidence was as strong as in the other runs.

**Cause.** A census proposed centres for every fingerprint that the coordinator had heard, but waited only for the strays that the ledger had recorded as it began. One whose record was on its way could miss the hearing. Its fingerprint still counted as weighed, so no later census proposed anything.

**Fix.** A census waits for every device for which it has proposed. A fingerprint is weighed only if its device was heard.

**Test.** `test_two_strays_found_their_cluster_though_one_asks_as_the_census_begins_and_answers_last`.

**Cost.** A stray that goes just then can hold up one census for 20 s, as any other can.
