# `notify add` took a row that was commented out

- **Found by** a model that mended payouts, by reading.
- **How it showed:** Under the header `ref,address`, the row `#bo,qw1...` gave that address the ref `#bo`.
- **Cause:** The list's reader did not ask to be told of rows that may be notes.
- **Fix:** Such a row is refused, with its line, unless every ref of the list is like `#1042`.
- **Test:** `TestARowThatMayBeCommentedOutIsNotTakenForAnAccount`.
- **Cost:** A list in which only some refs begin with `#` must have the address first.
