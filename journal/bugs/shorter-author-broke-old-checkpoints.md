# A shorter author broke old checkpoints

**How it showed.** `TestOldIslandsOpenWholeAndThenMerge` lost all 52 keys of a checkpoint of release 0.4.0. No release had the bug.

**Cause.** An author went from 2 or 6 bytes to 4. The reader of old siblings was changed to match, but old plain states go through today's `readPlain`. The checkpoint then passed for a damaged one, and the test's `atoll recover` accepted its loss.

**Fix.** Old plain states read an old author.

**Lesson.** `old_format.go` shares readers with today's format, so any change to one needs the tests of old folders in `cmd/atoll`. Only one of their four releases showed this.
