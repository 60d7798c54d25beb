# 1562. A finder that loads its detector lazily erased the held-back examples at every start

**Found by.** A model testing the fix of bug 1433, which made it.

**Showed.** A function with `detector = detector or load()` was never edited. Devices that were started each night erased all that they held back. Where the text had gone, no later night was released.

**Cause.** The callables in its closure were hashed at every call to a coordinator, so the loaded detector passed for an edit.

**Fix.** A process follows only the cells of a closure that held a callable when it first saw that function. The first fix kept each rule's hashes, and made 1741 and 1743.

**Test.** `test_a_function_that_loads_its_detector_at_its_first_call_is_not_taken_for_an_edited_one`.

**Cost.** An edit to what a function loads lazily from elsewhere is not seen, like one to another module (1433).
