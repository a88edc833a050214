# An import saved wrong keys and values from ordinary files

**Found by** a model-run tester of the operator's tools (`test/cases/backups/import-misreads.py`).

| File | Saved | Cause | Now |
|---|---|---|---|
| An export that was cut in its last value | `12` for `1250` | A row needed cells only up to the value's | A row needs all named cells, and an export must end with a line end |
| Lines that end in CR CR LF | `12\r` | Only the header's line end was understood | One reader turns every line end into LF (`sheet/lines.go`) |
| Two joined files with other headers | The second header as a key, and swapped columns | Only an identical header was known | Any row that names both columns is a header, and is followed |

The same reading mended two more. A `, ` inside a quoted column name made the import trim all values. A column name with a line break was refused for a wrong reason.

**Tests.** `TestFilesAsPeopleSaveThem`, `TestFaultsAreNamed` and `TestASpaceInAQuotedNameTrimsNoValue`.

**Cost.** An export whose last line end was removed is refused, with that cause. A cut just after the last comma would lose the row's escape mark, and looks the same.

**Left.** A file with no escape column can be cut in its last cell unnoticed, since many whole files end with no line end.

**Wrong guess.** Counting the escape cell as needed finds the cut too. But a spreadsheet may drop empty cells at a row's end, and that cell is mostly empty.

**Second round.** A model-run tester of the fix found that following any row with both names went too far (`test/cases/backups/import-row-taken-for-header.py`). The row `sort,key,value` became a header, and so did a cut row with a whole export behind it. A later header is now followed only if it has the same other columns, and the first had no title. Otherwise the file is refused.

**Third round.** A model-run tester of operator tools found that UTF-16 that was cut short, or had plain rows appended, was saved as garbage, and that the last of a repeated JSON field won (`test/cases/backups/import-saves-broken-text.py`). The decoders put U+FFFD in place of bad bytes, and the fields were read into a map. Such rows are now bad, and so is one with a reserved key, which passed `--dry-run`. The cost: a file that is not UTF-8 cannot hold a true U+FFFD. Plain text of even length with no CR LF is valid UTF-16, and still passes if it lands in a value. `export` refuses a name that ends in `.tsv`, which it used to fill with commas. The tests are `TestFaultsAreNamed` and `TestMistakesAreRefusedBeforeAnythingIsWritten`.
