# Data that trained wrongly, in silence

**The problem.** A new user's first files showed four faults that no figure did. `{"text", "label"}` matched the shape
`text`, so the model learnt the notes and never a label. An empty completion taught it to say nothing. Five different
faults in a line all got the sentence "An example has ...". And a device whose folder held `train.json`, or dated
subfolders, found no file and was shown as done.

**The rule.** A line is read as its writer meant it, or refused with a reason of its own. Where the meaning is a guess, refuse.

| Case | Options | Chosen |
| --- | --- | --- |
| `text` and `label` | Refuse; read as a pair | A pair. It is the commonest form of a classification set, and has one meaning. |
| `text` and another field | Refuse any; ignore any; refuse names that look like answers | The last. Most other fields are times and depots, and refusing those would refuse nearly every log. No list of names is whole, so `fleettune check` names every field that is not trained on. |
| CSV, Parquet | Read; report | Report. A row that is cut short by a flat battery is still valid CSV, and would train half an answer. |
| A JSON array | Refuse; stream; parse whole | Whole, up to 8 MB, which needs no new parser. |
| A device with nothing | "Done"; always "unusable" | "Unusable" if it never had an example, or has new data that it cannot use. One that only sits a night out is done. |

Looking for more of the same kind found three: content given as a list of parts, which most chat templates print as
Python's list; `"label": false`, which in TRL's unpaired preference sets marks a *bad* answer; and a turn with `"weight": 0`.

`fleettune check` uses the device's own reader, parser and encoder, and a test holds its counts and line numbers to a device's.

**A trap.** Searching subfolders finds the device's own `history.jsonl` if its state lies in the data folder under a
name that is not hidden. A folder with a device's certificate is passed over.
