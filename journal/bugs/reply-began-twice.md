# A refusal began with two dashes

**Found by** the `protocol` check of one `tidewater` run in three, on a starved machine: a client read `--TRYAGAIN the client may have given up`.

**Cause,** by reading. After a stall a node sends a reply's first byte ahead, to learn if its client is still there. A second stall, or the client's close, started that question anew, and sent the byte again.
A single run of an earlier round dropped an app's connection at full size, and was not traced. This may have been its cause too.

**Fix.** The byte goes once. A request that is doubted again waits until its time is up, and is refused. `TestAReplysFirstByteGoesAheadOnlyOnce` fails without that. It drives the connection's state directly, and no test stalls a process twice.
