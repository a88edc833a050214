# A cache ran out of time on a pipeline of counts and lists

**Found by** a run of the audit on a busy machine. Its last comparison got `STALE` from every cache for 30 s.

**How it showed.** 500 pairs of `ATOLL.GET k` and `ATOLL.CONFLICTS k` in one pipeline took 1.8 s on a cache with a 2 ms network, and more than the 2.5 s limit under load. Release 0.2.0 took 10 ms.

**Cause.** Since `ATOLL.GET` asks a keeper only for the count, the two commands went in separate fetches. A key is in one fetch at a time, so each pair took a round trip.

**Fix.** A count joins a fetch of the whole list (`server/fetch.go`). The pipeline takes 60 ms. If the list is too long for a cache, each command is tried again alone, as after any refusal.

**Test.** `TestACountAndAListOfOneHistoryShareAFetch`.
