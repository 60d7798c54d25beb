# Held-back examples keep their text

## The problem

They were kept as tokens, so a device had to guess whether its rules for secrets had changed since. It hashed each function's code, through wrappers, closures and helpers. The manual's own example reads a list, which no hash of code sees ([1433](bugs/1433-editing-a-decorated-finder-erased-nothing.md)). And a change erased them until the next round ([1430](bugs/1430-a-wait-after-a-new-rule-was-blamed-on-a-split-server.md)).

## Options

| | Why not |
| --- | --- |
| Hash the data too | Today's customers change daily, and yesterday's would be read again under a list that lacks them |
| Decode the tokens at each use | The text is then cut and wrapped in a template, so a halved secret or an anchored pattern is missed. It is kept only for the tokens of earlier releases, which are dropped if a later rule finds anything |
| Keep only the text, and encode at each use | A real tokenizer takes 150 MB, and each use would replace the made-up numbers again, so no loss could be remembered |
| **Keep the replaced text, its tokens, and what the rules find in it** | |

What the rules find in replaced text is made up. If they find nothing else at a later use, the tokens stand. Otherwise the text is replaced again, and written back, so that a name stays replaced after it leaves the list.

A process that lacks the device's functions, or whose function raises on all of them, may recall losses that it has measured, and sends nothing. Hiding the examples from it would have let a release in unmeasured ([1358](bugs/1358-a-new-rule-let-in-an-unmeasured-release.md)).

**Cost.** The rules run over a few dozen examples at each use. Choosing what to hold back reads those lines once more. `fetch` needs the device's `--finder`.

A new rule used to erase held-back examples as the device started. They now stay on its disk as they are until their next use, and `forget` erases them at once.
The test of that erasing became one that a night under the new rule leaves none of its secrets in them.
