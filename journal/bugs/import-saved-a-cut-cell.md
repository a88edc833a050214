# An import saved a cut last cell, and plain text added to UTF-16

**Found by** a model-run tester of known bugs (`test/cases/known/import-saves-cut-last-cell.py`), and a census of this journal.

**How it showed.** `12` was saved for `1250`, with no word. Rows that a shell had added to a UTF-16 file were saved as Chinese characters at the end of a value.

**Cause.** Both files are valid.

**Fix.** If the last row has no line end, and ends in its key or value with no closing quote, a note names both. Such a row of a UTF-16 file is refused if its last two bytes could be plain text.

A model-run tester of the fix found that a last accent or tab still passed (`test/cases/ops/import-saves-accents-added-to-utf16.py`). Whole characters are now judged.

**Tests.** `TestALastCellThatMayBeCutIsNamed` and `TestPlainTextAddedToUTF16IsNotSaved`.

**Cost.** A UTF-16 file that ends in kana, or in some Chinese characters, needs a last line end. The refusal says so.

**Left.** The cut value is still saved (`TestOpenACellThatWasCutIsTaken`). A whole file that ends in `12` has the same bytes, and is plain use.
