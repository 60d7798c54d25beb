# 116. A fetch by root left files that the device could not replace

**Showed.** The shipped unit runs the device as a user of its own, with a private folder, so `fleettune fetch` is run as root. The
adapter's folder and the lock were then root's, and the device needs to write both for the next release.

**Found by.** A search of the device and the model's readers.

**Cause.** Files belong to whoever makes them.

**Fix.** A fetch by root gives them to the folder's owner. It follows no link.

**Test.** `tests/device/test_fetches.py`.

**Cost.** None.
