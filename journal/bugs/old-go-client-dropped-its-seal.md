# A Go client of 0.4.0 was refused after a doubt by a fast clock

**Found by** reading the fix for [edited tokens](edited-token-stamped-a-key-years-ahead.md).

**How it showed.** Its token got `TRYAGAIN` in any island whose clock was over a minute behind the lost write.

**Cause.** That client drops the seal which vouches for its floors.

**Fix.** The seal travels as two of the floors that such a client keeps (`session/seal.go`), and is in the ordinary tokens of a connection with `IFLOST` too. It keeps the highest under each name, so each has the seal's time above half of its MAC.

**Test.** `TestAnOldGoClientsDoubtFromAClockThatIsAheadIsTakenOn` keeps what that client's code keeps. No such client was run.

**Cost.** About 45 characters in each token on such a connection, and two of the old client's 32 names. A node now makes a seal once in 16 s for each connection, and not for each `IFLOST`.

**What failed.** At first only nodes wrote that form. A new client's token then never equalled its node's, so it sent one with every call.
