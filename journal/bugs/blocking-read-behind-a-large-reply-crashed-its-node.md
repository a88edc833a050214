# A blocking read behind a large reply crashed its node

**Found by** a model-run tester of the fixes to clients. 0.4.0 has it too.

**How it showed.** A pipeline of an `MGET` with over 64 KiB of values and then `XREAD BLOCK` ended the process with a panic, with no fault.

**Cause.** A blocking call notes where its reply begins, so that it can take that back and wait. Before it ran, the connection sent the replies ahead of it, and the place lay past the end.

**Fix.** The one function that sends replies moves that place too.

**Test.** `TestABlockedReaderMayFollowALargeReply`, and the case `clients/blocking-read-behind-a-large-reply-crashes-node`.

**Cost.** None.
