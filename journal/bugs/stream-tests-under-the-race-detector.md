# Two tests of long input failed under the race detector

**Found by** running the whole suite with `-race` and without `-short`. There were three causes, all in the tests.

- **A stream was known too late.** The node needs 256 KiB of replies to tell a stream from a pipeline. That takes 0.3 s, but 1.6 s under the detector, by when it had begun to refuse, as it must for a pipeline.
- **130 MB took over 3 s to send.** On a third of a core it takes 2.3 s without the detector.
- **The test's own process stood still** for over 250 ms. The node then refuses one request of a long pipeline, since its client may have left unheard. That showed as 4 to 18 refusals in 49,152, and could strike a plain run on a busy machine too. The first guess, a race in how input is dated, was wrong.

**Fix.** Under the detector those tests' times are five times as long. The stream's connection is spared the doubt after a stall, which has tests of its own. That refusal said that the client had closed the connection, and now says that it may have given up.
