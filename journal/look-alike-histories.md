# Histories that a device cannot tell apart

Six limits of [an example's identity](example-identity.md) were looked at again. Each has two histories that leave a device the same bytes, and need opposite answers. What a device can tell was mended, and `tests/device/test_look_alikes.py` shows it.

| Limit | One history | The other | What it does |
| --- | --- | --- | --- |
| A new file begins with all of a known one | A log is rotated, and has grown | A new day begins with the same lines | They count once. The log now names both files, the count and the cure |
| Under `replace`, a day equals the last | An export ran twice | Two days had the same work | Likewise. The device now keeps each file's time, and warns when only that changes |
| An inbox file has an earlier one's name and content | A retry | The same work again | Likewise. The log now gives the count |
| A sorted or filtered copy | `sort day.jsonl > copy.jsonl` | A new day's work from the same stock list | It is trained. The log now counts the lines that equal other files' |
| One file is overwritten daily | It was sorted or filtered | A new day repeats some lines | They are unsure, and it asks for `--files`. Nothing changed |
| A writer's memory snapshot is restored | An old disk has the first 7 of 15 saved rows | The copy has 5 of them, and 2 of its own | A writer now begins a new queue once its clock has been set. If the clock is not set before its next `add`, only a batch's name tells |
| The state folder is lost | All that was added had been saved | More was added after its last call | Both leave an empty disk and the same ledger. The text may not leave the device, so nothing can bring it back. Nothing changed |

Calling the first three unsure would ask for a command at every rotation and retry. So they are in the device's log, and not in `status`.

## Parked lines after a lost disk

Seed 1216 of the promise check parked 157 of a device's 800 examples. That run was not repeated. With the tests' stand-in ledger, a device was wiped in the middle of its second night:

| The file | Lines | Parked |
| --- | --- | --- |
| is appended to, and has one task or two that change every 100 lines | 800 | 0 |
| is kept sorted under `--files unique`, as the check's fifth device does | 800 | 176 |
| is appended to, and has two tasks that change every 20 lines | 1,600 | 1,120 |

The second is the likely cause. The first night's span is of an order that no longer exists, so its lines may be anywhere in the file, and all that no hash proves is parked.
In the third, each run is a span until the other task's fill the gaps, and a bookmark has room for 24.
The 683 unsure lines of seed 91004 came from the matching by content, which has since been removed.
