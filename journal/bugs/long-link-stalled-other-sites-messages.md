# A subscriber behind a long link stalled other sites' messages

**Found by** a model-run tester of [the fix for busy nodes](busy-node-lost-other-channels-messages.md), which caused it. No release had it.

**How it showed.** One channel filled a link of 600 ms and 2 Mbit/s. Another channel's messages between two other sites came 11 s late.

**Cause.** A peer counted as behind if its link had few unsent bytes. On a long link most are in the air.

**Fix.** All the bytes that the link has yet to deliver count. Those messages now take under 0.1 s.

**Test.** The case `stress/long-link-stalls-other-sites-messages` fails without the fix.
