# An export left formulas live after a line break

**Found by** a model-run tester of the operator's tools (`test/cases/backups/export-formula-after-line-break.py`).

**How it showed.** A spreadsheet that splits at semicolons does not see the quotes around a value, so a line break in it starts a row. `@SUM(1+1)` on the second line became a cell.

**Cause.** The pattern knew `=` after a line break, but `+`, `-` and `@` only after a semicolon or tab.

**Fix.** All four count after all three.

**Test.** `TestASpreadsheetGetsText`.

**Cost.** A value with a list of `- ` lines is now exported in base64. Sparing those would leave `- cmd|…` live.
