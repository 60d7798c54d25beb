# 765. ROUGE-L and F1 dropped vowel signs

**Found by** a model running a pilot on real data.

**How it showed.** Hindi answers that shared no word with the right ones scored up to 1.0.

**Cause.** Words were matched by `\w`, which leaves out combining marks.

**Fix.** A word is a run of letters, digits and marks, by Unicode's categories, after composition. Khmer and Burmese count by the character, as other scripts without spaces do.

**Test.** `test_words_that_differ_only_in_their_vowel_signs_do_not_overlap`.

**Cost.** Earlier nights' figures in those scripts cannot be compared with later ones. A verdict computes both of its own anew.
