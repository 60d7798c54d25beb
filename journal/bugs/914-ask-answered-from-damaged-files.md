# 914. `ask --state` answered from damaged files

**Found by** a model testing devices.

**How it showed.** With one bad block in the adapter or a layer, it printed nonsense and ended with 0.

**Cause.** It counted the files, and checked no hash.

**Fix.** It checks the adapter against its own hash, and the model against the identity that the adapter names. A damaged layer is fetched again, and a damaged adapter is refused.

**Test.** `test_a_damaged_layer_is_fetched_again_and_a_damaged_adapter_is_refused`.

**Cost.** Each question hashes the model.
