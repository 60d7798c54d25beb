# 1025. `retrain` passed over forgotten rows in silence

**Found by.** A model testing devices.

**Showed.** With a small queue, 984 of 1,968 examples that were set aside were neither trained again nor reported.

**Cause.** Nothing said in which legs the forgotten rows were saved.

**Fix.** Their number is kept for each leg, for 14 rounds. An order reports them as erased while it stands.

**Test.** `test_forgotten_examples_that_an_order_wants_are_reported_as_erased_while_it_stands`.

**Cost.** A table in `examples.db`. To have them trained, add them under a new name: their own batch counts as saved.
