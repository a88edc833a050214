# Import saved a row of column tags as a key

**Found by** a model-run tester. Relief groups put a row of HXL hashtags, such as `#loc+name`, under a sheet's header. Three clinics gave four keys, with no note.

**Fix.** The first row under a header is left out, with a note, if each filled cell is such a tag. An export is exempt, since it must read back exactly.

**Not chosen.** Refusing the file would make every such sheet need an edit. Any first cell with a `#` would take keys such as `#1`.

**Tests.** `TestOnlyARowOfTagsUnderTheHeaderIsLeftOut`, and the case `import-saves-a-row-of-column-tags`.
