# 158. A card's number straight after a letter was trained

**Showed.** `card no4111111111111111` was not replaced.

**Found by.** A tester of the clients.

**Cause.** Cards shared the rule for phone numbers, which passes over digits after a letter. The document makes no such exception for cards.

**Fix.** A card may begin after a letter, if its first four digits stand together.

**Test.** `test_a_card_straight_after_a_word_is_hidden`.

**Cost.** A code of letters and then 13 to 19 digits that begin as a card's do is replaced too.
