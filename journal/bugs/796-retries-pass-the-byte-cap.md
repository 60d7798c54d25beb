# 796. Retries pass the byte cap

**Showed.** A link dropped each connection after 230 KB, and a download passed `--mb-a-night`. A device with no room for the model called every 20 s, whatever its cap.

**Found by.** A model testing devices, on `66e4b0a1`.

**Cause.** `Servers.fetch` asks the cap once, and `_ask_coordinator` repeats the call without asking. The retry after a full disk does not go through `Servers.rest`, which spaces calls under a cap.

**Fix.** The cap is asked before each further try of a piece, and of a leg's calls, which had the same fault. The link repeats a call by itself only if the failed try cost next to nothing, as on an idle connection. A device whose disk fails its night rests for as long as the cap's reserve requires.

**Test.** In `tests/device/test_byte_cap.py`, the three on links that drop or repeat, and `test_a_device_with_no_room_for_the_model_keeps_to_the_cap_all_day`.

**Cost.** Under a cap, a hello before each repeated piece. A device that has spent its cap on a full disk notices later that there is room.
