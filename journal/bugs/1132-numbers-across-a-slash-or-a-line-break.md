# 1132. Numbers across a slash or a line break were not replaced

**Found by.** A model testing privacy, by reading.

**Showed.** `0171/123456`, a number that a line break parts, and `Tel0171123456` were trained as they stood. So was any text below a key named `role` in `tools` or `chat_template_kwargs`.

**Cause.** The patterns took neither for a gap. Every `role` was passed over, and not only a turn's.

**Fix.** Such a number is replaced if it has a phone number's or a card's shape. Taking every slash or line break for a gap would garble `1920/1080` and columns of figures. Only the five usual roles are passed over.
Ranges of years now stay: they were most of what `phone` found in a public set of questions.

**Test.** The last three of `tests/device/test_spellings.py`.

**Cost.** A second pass over each text. An eight-digit number that reads as two years, such as `2019-2020`, is missed.

**Left.** Names, addresses and partial numbers have no shape that a pattern could find: that takes the application's function. A change to such a function is not noticed. A hash of its code would miss the usual change, which is to the list that it reads.
