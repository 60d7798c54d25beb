# 794. The advice to name the answer failed, and so did `messages=` on a CSV

**Found by** a model running a pilot on real data.

**How it showed.** A line with two answers was told to give `--field output=NAME`, and then got the same error. A table's column that was named as the messages had "no known shape".

**Cause.** The other answer stayed in the line. JSON cells were decoded by our names, before the user's were applied.

**Fix.** Naming the answer passes the others over. A column is decoded if it is named as one that holds JSON.

**Tests.** `test_users_name_their_own_fields`, and `test_a_column_that_is_named_as_the_messages_holds_json`.

**Cost.** None.
