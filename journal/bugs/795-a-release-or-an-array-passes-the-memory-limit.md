# 795. A release, or a JSON array, passes `--memory-mb`

**Showed.** With a limit of 130 MB, an array of 7 MB took a device to 150 MB. It was then refused as too small. Another device took nearly twice its limit to unpack a release of rank 128.

**Found by.** A model testing devices, on `66e4b0a1`.

**Cause.** An array is parsed whole, and its text is held several times. A release is gathered whole, copied, and serialized in memory. No plan counts either.

**Fix.** An array is read an item at a time, by the standard library's decoder on a window of the file. A release goes from its download to its safetensors file one projection at a time.

**Test.** `tests/device/test_documents.py` and `tests/device/test_unpacking.py`.

**Cost.** An array with an item of over 1 MB is refused, with that reason. The safetensors header is written by our own code, which the model's parts used already.
