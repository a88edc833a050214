# One pause of the leaders stopped writes for over 5 s

**Found by** a model-run tester of elections (`test/cases/short-outage/one-pause-waits-twice`). It waited 4.8 to 5.2 s, and 1.4 s on 0.2.0.

**Cause.** The leaders woke just before the others would have had a host. The sides then needed a handshake, a greeting, a call and its reports, one after another.

**Fix.** The link [resumes with no handshake](gap-before-a-satellite.md). A sealed host calls while it still searches, so the reports come with the greeting. It opens no sooner than before.

**Test.** `TestOnePauseOfTheLeadersCostsOneWait`. At round trips of 20 and 300 ms it holds on 40 seeds of 40.

**Still open.** At 500 ms, 4 pauses of 40 between 2 and 3.6 s wait up to 5.35 s. The test marks those as expected failures. The others could elect at once in place of the meeting, but that is a second host.

**Traced on 640 ms.** Only pauses of about 3.0 to 3.25 s miss, by up to 0.2 s in virtual time; on processes one of 2.7 s waited 5.1 s. The links take 2.2 s to drop, so the far side would elect 3.25 s after its last proof. If the leaders wake just before that, it needs three more round trips: the greeting, the call with its report, and the write.
Electing sooner leaves the search for another satellite less than its round trip, and so risks a second host. It was not done.
