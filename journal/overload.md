# The standby holds the host back

**Problem.** On two cores, a load past the write capacity cost three epochs and 2,452 uncertain answers
(`TestLoadPastTheWriteCapacity`). Proposals outrank the feed on the link to the standby, so the standby never
saw its batches come back, its tail reached 64 MiB, and it reported a bad disk.

**Options.** Put proposals and feed in one class, which slows every proposal in calm; slow the host for any
lagging node, which lets one thin link throttle the mesh; or slow it for the standby alone.

**Chosen: the last.** The host stops proposing while 256 KiB of feed waits for the standby's link, and the standby
withholds its confirmations while its tail is a quarter full. Requesters' windows then fill, and apps get
`TRYAGAIN`. The test passed on two cores afterwards. Other nodes that cannot keep up are taken off the feed and
get changed keys.
