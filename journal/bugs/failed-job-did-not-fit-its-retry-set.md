# A job of over 4 KiB was lost once it failed (2.8)

**Found by** a model-run tester who followed users' reports.

**Seen.** Sidekiq took a job of 5 kB from its list, and the job failed. The `ZADD` to the retry set was refused, so the job was nowhere. Celery's chords keep results in the same way.

**Cause.** An item could have 64 KiB, and a member only 4 KiB.

**Fix.** A sorted set's member may have 64 KiB. Versions of conflicts and portable cursors spell a member out, so the commands that take those accept a longer argument.

**Left.** A job within its library's wrapping of 64 KiB still fits its list and not its copy. No limits can close that gap, since Sidekiq pushes the wrapped job back, and wraps it again. A conflict of a member near 64 KiB has a version that is too long for a shell's argument.

**Cost.** A removed member keeps its name in the store until it is freed.

**Tests.** The table of limits in `test/compat`. In `test/cases/jobs`, `failed-job-over-4-kib-is-lost` and `long-members-outlast-splits-and-backups`, which found that a backup could not read such a conflict back. `job-at-the-limit-does-not-fit-its-copy` is open.
