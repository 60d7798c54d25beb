# Reading every field

**The problem.** Nine shapes of real training data were trained wrongly with exit status 0, and Alpaca's, the commonest, was refused. Each had been met by adding one
more name to a list: eight answer fields beside `text`, two ShareGPT roles. The next name was always missing.

## Which fields may be passed over

[A stricter rule](accounting-for-fields.md) has since replaced this one.

| Option | For | Against |
| --- | --- | --- |
| All unknown ones, as TRL does | Nothing is refused | `text` with `intent` learns the texts. TRL has the same fault |
| None but known notes | Nothing is ever misread | Every application that logs a `depot` beside its examples stops training on upgrade |
| **By shape** | | |

A lone `text` has no answer, so any field may be the one that was meant: only a corpus's notes pass. A line that has an answer can only lose an input, and inputs have few
names, so those are refused. One exact exception spares most real data sets: a field whose text is already in the example is a repeat, as UltraChat's `prompt` or a mapped
Alpaca's `instruction`. It is not allowed beside a lone text, since "The driver was positive" contains its label by chance.

**The limit:** an input under a name that nobody uses, such as `bay_map`, is still passed over. `check` lists it.

A preference line is refused, and not trained on `chosen`, since 0.1.0 stored its digest from its history alone: two lines with different answers would have been one example.

## Digests

Devices store a digest of each parsed line. The first design normalized roles and calls while parsing, which changed the digests of lines that had been trained. So
the parsed example stays as 0.1.0 made it, and `turns_of` gives its meaning when it is tokenized. A line's `system` is left out of its digest for the same reason. The cost: under
`--files unique`, two lines that differ only in `system`, with the same answer, are one. Parsing costs the same: 10.8 against 12.0 µs for a pair, and 30 against 31 for a conversation.

Decoding a call's arguments to a plain mapping mends templates that use `tojson`, and breaks those that print or concatenate the text. `Arguments` is a mapping that prints as JSON.
Four lines (arguments as text, a ShareGPT call, a turn of weight 0, and Alpaca with a `system`) went through each of the 220 chat templates that TRL ships. 693 were scored rightly,
187 were skipped with a cause, mostly by templates that write no calls, and none was scored wrongly.

## The start token of a plain pair

| Option | |
| --- | --- |
| Add it everywhere | An application that follows 0.1.0's card sends none. Its adapter would drift away from it night by night, with nothing to see |
| A setting whose absence means the old way | Every hand-written file gets the fault |
| For each cluster | A device tokenizes before it knows its cluster |
| **A fact in the ledger, set by the upgrade** | Devices get it with the tokenizer's settings. `ask`, the card and evaluation sets read it |

What an adapter loses by a mismatch was not measured: SmolLM2 and the small model add no start token.

## Files

`json.detect_encoding` chooses UTF-8, 16 or 32 from the first bytes. Windows-1252 is refused line by line, since a guess could teach wrong letters unseen.
A table's delimiter is the one under which a row names an example's fields, which also finds a header below titles. `csv.Sniffer` was not tried.
Of 135 variants of three small files, as editors and spreadsheets save them, none was misread. They found one crash, `check` on a terminal that lacks ⟦, and one bad message, 29 errors for a fenced array.

## Length

At 192 tokens, 81% of DialogSum's examples lost their instruction. Passes were already sized by tokens, from a device's longest example, so the planner did not change: with
short examples it gives the same plan at 1,024. Measuring did not follow that rule, and packed up to the limit, so it now packs 192 positions.

| A 1B model, by the planner's formula | 100 MB | 150 | 200 | 250 |
| --- | --- | --- | --- | --- |
| The longest example that a device with so much to spare trains whole | 384 | 640 | 832 | 1,024 |

Measured, on SmolLM2-135M with 86 of DialogSum's examples, the six longest among them: devices allowed 400 and 200 MB peaked at 146 and 122 MB, and cut nothing.
A cut gives the start and the end equal shares. Other shares were not tried.
