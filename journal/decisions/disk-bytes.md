# A keeper's bytes to disk

**Problem.** `tidewater` wrote 40 GiB to disks, and 0.5.0 had written 26. The cause is [filler](filler-ahead-of-a-log.md), which writes every block of a log twice.
