# A handshake that was long over held up an election

**How it showed.** A storm's writes waited 5.26 s. The host had been paused for 2.3 s, and a second later lost its only link to the rest.

**Cause.** As it woke, it answered an old probe. Its peer sent a hello with a round trip of 1.5 s, and then resumed the old link instead. The hello was ignored only while that link was up. When the link dropped, it counted again, as a satellite path that was about to join the sides, and the election waited for it.

**Fix.** A link that drops ends its peer's pending handshake, if the peer was heard on the link after it.

**Test.** The end of `TestAHandshakeThatASequelOvertookIsNotWaitedFor`, which failed before.
