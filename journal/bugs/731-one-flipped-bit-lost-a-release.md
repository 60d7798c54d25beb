# 731. With `init`'s settings, one flipped bit lost a release

**Showed.** One bit of a released version's file was flipped. `scrub` could not mend it, and `export` failed. Release 0.1.0 had mended the same damage.

**Found by.** A model reviewing which promises had been reworded.

**Cause.** On one machine, `init` wrote `store.blobs = "folder"`, which is one copy. That saved writes by giving up a promise.

**Fix.** `init` and `emulate` leave the setting at `"nodes"`. A file from 0.2.0 keeps its meaning: `init` wrote `"folder"` into it, and an unset value has always meant `"nodes"`.
So such a deployment has one copy until its operator moves the blobs.

**Test.** `test_blobs_have_three_copies_unless_the_settings_name_another_place`. `test_what_two_running_nodes_lose_comes_back_from_the_third` covers the repair.

**Cost.** Three times the writes and the room, on one disk. `store.max_gb` is for each node, so blobs there may take 144 GB instead of 48.
By `benchmarks.store.night_bytes`, with the small model, 8 devices and 2,928 examples, on three cores of a busy machine, one run each:

| `store.blobs` | Night, s | Written by the store, MB | The store's CPU, s | Versions |
| --- | --- | --- | --- | --- |
| `"folder"` | 13.1 | 49 | 3.0 | 28 |
| `"nodes"` | 14.8 | 159 | 4.7 | 31 |

On SmolLM2-135M, [a night that wrote 2.76 GB](../versions-by-a-budget.md) is projected to write 8.3 GB. Release 0.1.0 wrote 49 GB.
