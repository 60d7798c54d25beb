# A night of 3,000 devices

The aim was that a night with starved aggregators and faults merges 99% of normal devices in full. It jammed, by [bug 1640](bugs/1640-questions-about-unfinished-legs-jammed-the-aggregators.md).
