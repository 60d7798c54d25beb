# 785. A TSV's rows merged at a quote, and a quoted cell lost its indentation

**Found by** a model running a pilot on real data.

**How it showed.** Five rows, of which one began with a quote and a later one ended with one, became two examples, with exit status 0. An indented answer of code was trained without its first line's spaces.

**Cause.** Every table was taken to quote its cells, and every cell was stripped.

**Fix.** A row is in doubt if it also reads as whole rows with its quotes as text. The table is refused, unless its header or another row shows that its writer quotes.
Quoted cells are kept exactly. An unquoted one that begins with a tab or two spaces is broken, unless the header shows that the table is padded.

Reading every TSV without quoting was the other option. It would misread what spreadsheets and `csv.writer` save.

**Tests.** `test_a_table_whose_quotes_may_be_text_or_may_join_rows_is_refused`, and `test_a_written_table_gives_its_own_cells_or_says_why_not`, on 1,200 random tables.

**Cost.** A few sound small tables are refused until their header is quoted.
