# An import never ended, or ignored its rate

**Found by** a model-run tester of assumptions, and one of users' reports (row 3.4).

**How it showed.** A hash that took over a minute to arrive ended every run. A busy stream was never caught up with. `--rate` did not slow a stream.

**Cause.** The timeout covered a whole reply. Streams had a path of their own, which wrote each page before it read the next.

**Fix.** The timeout is for silence. A stream is read up to the last ID that it first had, and written from the spool.

**Test.** The cases `imports/import-never-passes-a-large-hash-on-a-thin-link`, `import-never-catches-a-busy-stream` and `import-rate-ignores-streams`, and `TestARateBoundsTheBatchesOfALargeCollection`.

**Cost.** Streams now take room in `$TMPDIR`.
