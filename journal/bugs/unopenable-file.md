# A file with a broken inode stopped every start

**Found by** a model-run tester of disks (`test/cases/disks/unopenable-file-stops-start`).

**Cause.** Errors from reading a file counted as damage, but those from opening it did not.

**Fix.** An error that is the fault of one file, such as `EIO` or `EUCLEAN`, is damage. One that says nothing of the data, such as a lack of permission or descriptors, still stops the start. Such a file is set aside under its own number and replaces no other, since all of it may be good.

**Test.** `TestFilesThatCannotBeOpenedAreDamageAndAreKept` in `replica`.
