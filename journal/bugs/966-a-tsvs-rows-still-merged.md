# 966. A TSV's rows still merged, if one between the quotes had two quotes

**Found by** a model testing the fixes for examples.

**How it showed.** Three rows became one example.

**Cause.** A doubled quote in the very row that was in doubt counted as proof that the writer quotes.

**Fix.** In a TSV, a cell with both a tab and a line break is always in doubt. A CSV's doubled quote still counts, since that format has quoting.

**Test.** `test_a_tsvs_cell_with_tabs_and_line_breaks_does_not_show_that_its_writer_quotes`.

**Cost.** None.
