# An import saved a cut last cell, and plain text added to UTF-16

**Found by** a model-run tester of known bugs (`test/cases/known/import-saves-cut-last-cell.py`), and a census of this journal.

**How it showed.** `12` was saved for `1250`, with no word. Rows that a shell had added to a UTF-16 file were saved as Chinese characters at the end of a value.

**Cause.** Both files are valid.

**Fix.** If the last row has no line end, and ends in its key or value with no closing quote, a note names both. Such a row of a UTF-16 file is refused if its last two bytes could be plain text.

A model-run tester of the fix found that a last accent or tab still passed (`test/cases/ops/import-saves-accents-added-to-utf16.py`). Whole characters are now judged.

**Tests.** `TestALastCellThatMayBeCutIsNamed` and `TestPlainTextAddedToUTF16IsNotSaved`.

**Cost.** A UTF-16 file that ends in kana, or in some Chinese characters, needs a last line end. The refusal says so.

**Left.** The cut value is still saved (`TestOpenACellThatWasCutIsTaken`). No fix is possible:

1. An editor saves `key,value⏎south,12` with no last line end, which RFC 4180 allows. The import must save `12`.
2. A copy of `key,value⏎south,1250⏎` loses its last three bytes. The import must save nothing.

The command gets the same bytes, and they can come through a pipe, with no size or date. Every cut that leaves a trace is refused: one in quotes, in a character, before a named column, in JSON Lines or in an export. A last cell that is shorter than the others, or the only one with no quotes, is also what a row that was added by hand looks like.
