# 29. No evidence counted as no worse

**Showed.** Wrong or shuffled nights were released after a rollback, after `privacy.replace` was turned on, with few examples,
and as a first version that nobody measured.

**Cause.** The gate released whatever it could not show to be worse, with a list of exceptions.

**Fix.** It releases only what is shown to be no worse, on earlier nights' examples once there has been a release. A rise that
may be chance, or too little evidence, leaves the night `unmeasured`: nothing is set aside, and the next night builds on it. With
no earlier examples, two nights must agree. A small night of noise is held even if it did little harm, since later nights would
be measured on it.

**Test.** `tests/coordinator/test_witnesses.py`: no earlier examples, empty reports, and small losses that add up.
`test_releases.py` has the first version.

**Cost.** Some honest nights reach devices a night late. A device holds one example back from five, where it was from ten; a
fleet in which none has five needs an evaluation set or `fleettune release`.
