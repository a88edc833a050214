# The status called a full link lossy

**Found by** the simulator, once other fixes had changed the order of its events. In 0.4.0 it shows on 3 of 20 seeds.

**How it showed.** After a burst had overfilled a satellite link, the status advised checking the radio's aim.

**Cause.** A link counted as full only while its queue stood, but its measured loss lasts longer.

**Fix.** It also counts if the path was found full in the last minute, and loses under half as much when it has no queue. A survey's report says so in a new last field. All of 60 seeds then passed.

**Test.** `TestTheStatusNamesAFullLinkAndTheSiteBehindIt`.

**Cost.** One more field in a survey's report.
