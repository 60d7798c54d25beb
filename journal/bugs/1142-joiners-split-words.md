# 1142. Zero-width joiners split words in ROUGE-L and F1

**Showed.** Two different Persian or Sinhala words scored 0.5.

**Found by.** A model testing the fix of bug 765.

**Cause.** Any character but a letter, digit or mark ended a word.

**Fix.** Unicode's format characters, such as joiners and soft hyphens, are left out. A zero-width space still ends a word.

**Test.** `test_joiners_and_soft_hyphens_split_no_word`.

**Cost.** Such text's figures differ from earlier nights' records. A verdict computes both of its own anew.
