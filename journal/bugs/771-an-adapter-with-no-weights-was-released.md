# 771. `task --from` released an adapter that had no weights

**Found by** a model trying other projects' public bug reports.

**How it showed.** A weights file of 40 bytes, as ZeRO-3 can leave, was imported and released.

**Cause.** A missing pair of factors was taken for a module that the adapter leaves alone.

**Fix.** Every module that `target_modules`, `exclude_modules` and `layers_to_transform` select must have its weights, and there must be some.

**Test.** `test_an_adapter_that_lacks_weights_which_its_settings_name_is_refused`.

**Cost.** None.
