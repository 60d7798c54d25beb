# 1221. A damaged `adapter.gguf` was made again, and the application was not told

**Showed.** The application had loaded the damaged file as it started, and kept it.

**Found by.** A model testing devices.

**Cause.** Only damage to the other files erased the mark that it had been told.

**Fix.** Writing the file again does too.

**Test.** `test_the_application_is_told_when_its_gguf_is_made_again`.

**Cost.** The hook also runs once when an adapter gets its first GGUF file.
