# Unread replies of collections took a host to 3.4 GB

**Found by** a model-run tester of suspected bugs (`test/cases/known/unread-collections-exhaust-memory.py`).

**How it showed.** 400 connections each asked for a stream of 8 MB at once, and read nothing. The limit for replies is 256 MiB.

**Cause.** Only `MGET` reserved memory. Any other reply counted once it was sent, and all 400 were built side by side. A reply that the kernel had partly taken also kept its whole buffer, while only the rest counted. And the limit ignored the machine's memory.

**Fix.** A read of members with a reply of over 128 KiB is built at a gate for two, and reserves first. Every reply of a command that changes nothing then passes one place, which refuses a large one that has no room (`api/server/replies.go`). The limit is a quarter of the memory that the process may use, from 20 to 256 MiB.

**Cost.** Such a read gathers its first 128 KiB twice, and a node builds two at a time.

**Tests.** `TestEveryLargeReplyNeedsRoom` and `TestRepliesTakeAQuarterOfASmallMemory`.
