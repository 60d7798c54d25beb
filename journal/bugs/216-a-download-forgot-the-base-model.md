# 216. The next download forgot where the base model is

**Showed.** After `fleettune fetch --base`, the device fetched the next release by itself. That one named no base model, so `AutoPeftModelForCausalLM` could not load `adapter`.

**Found by.** A tester of devices, by reading.

**Cause.** It was written only into the adapter that was there.

**Fix.** The device notes it beside its adapters, with the model's identity, and writes it into each later one of that model before the link changes.

**Test.** `test_later_releases_name_the_base_model_as_the_application_did`.

**Cost.** One more small file in `adapters/`.
