# An import passed with keys missing

**Seen.** An import from Redis that skipped keys exited with 0, so a script could go on to retire the old server. `--dry-run` called a stream good that the import then skipped. A deadline over a century away was cut in silence.

**Cause.** Streams were first read as they were written. That also deleted Atoll's own key of that name before the stream was refused. Deadlines went through a `time.Duration`.

**Fix.** The check reads each stream, and gives its commands to the node's own parser. So a real import reads streams twice. A run or a dry run that skips a key exits with 1. Deadlines are kept in milliseconds. `TestADryRunNamesTheKeysThatAnImportSkips` covers these.

**Left.** If a bad entry is added between the check and the copy, the stream is still skipped late, and its key is deleted.
