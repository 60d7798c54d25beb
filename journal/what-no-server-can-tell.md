# What no server can tell about a night

Each of these limits was examined for a fix. In each, an honest fleet and a harmful one make the same calls, so a rule that stops one harms the other. None was run again.

| The limit | The history that looks the same | What a rule would cost |
| --- | --- | --- |
| Later devices unteach what earlier ones saved, if they never meet | The right answers have changed, and the later ones should prevail | Only the earlier examples tell the two apart, and those are on devices that are off. Refusing the later shift trains it never. [Five kinds of cautious step](bugs/245-the-smaller-of-a-pair-was-failed-in-silence.md) kept at most 9 labels of 16 |
| Three thieves are a quorum once the fleet has left, and over 64 are no latecomers | An honest second shift | The same. [Release 0.1.0 guessed from the gradients](company.md), and taught an honest latecomer 0 or 1 of 80 |
| Late thieves worsen a night within their allowance | Latecomers with labels of their own | [A sixteenth of each step](latecomers.md#late-thieves) undid the harm, but an honest tenth would outlast the reserve |
| Half of a cluster sets its allowance | Half of it truly has so much, or so little | No estimate bears more liars than the median. Going by the last round [fails too](latecomers.md#the-roll-call) |
| A third sets its pace | A third is truly quicker | The median would raise that to half, but then half could slow every step, where two thirds must now. And slow devices stay longer in their legs, so they are seen too often |
| One device holds a round open by claiming endless examples | It has imported a month | Its allowance ends its training. It could hold the round as long by silence, which promise F13 demands. `close_at_share` bounds both |
