# 984. `ask --state` answers from damaged settings files, and `fetch` mends none

**Showed.** One flipped bit in `adapter_config.json`, or in the chat template, changed the answer, and `ask` ended with 0. With one in `model/config.json`, `ask` and `fetch` failed with wrong advice.

**Found by.** A model testing the fix of 914.

**Cause.** `adapter_config.json` is only parsed. The chat template is in no hash. `config.json` is parsed before it is checked.

**Fix.** An adapter's settings follow from the names and shapes of its weights, which have a hash. So they are compared with that, and written again in place: deleting the adapter would lose one that the device keeps against a release. `model/fleettune-hashes.json` has the hash of each of the model's files, the tokenizer's settings among them. `ask` and `fetch` check before they parse, and download what is damaged. Two processes may now download the model at once.

`--on-release` also runs again when the same weights are back after damage, since the application may have loaded something else meanwhile.

**Test.** In `tests/device/test_asking.py`, from `test_no_flipped_bit_in_an_adapters_settings_is_used_or_costs_its_weights` on, and `test_the_application_is_told_when_the_same_weights_are_back_after_damage`.

**Cost.** `fetch` hashes the layers that the device has. A chat template from release 0.2.0 is unchecked until the device has run once. The base model's name in the settings is the application's, and is not checked.
