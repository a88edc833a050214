# A sound UTF-16 file was called cut short

**Found by** a model-run tester of the operator's tools. The file had U+FFFD in a value.

**Cause.** The library's decoders put that character in place of bad bytes, and do not say when. The import takes each as a sign of damage.

**Fix.** The message and the manual name this cause too. The file is still refused, and passes once it is saved as UTF-8. Telling the two apart would take a checker of our own for each encoding.

**Test.** A row in the table of bad files in `sheet/sheet_test.go`.
