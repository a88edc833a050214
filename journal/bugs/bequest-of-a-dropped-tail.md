# A restarted keeper waited for writes that were never saved

In one chaos run, two keepers refused increments for 11 s with `no keeper in reach has all that this node must show`.

A standby had been paused with 37 proposals that its host then dropped. It woke just as the other site restarted. The restarted keepers there inherited those records as ones that they might have shown.
By reading, the first of them heard of the tail before it heard that it was dropped, and counted it when it found the others gone. Nothing could bring the records, and a node lets go of inherited ones only when no node is absent.

A node now drops from them whatever its epoch lists as dropped (`role/member/returns.go`). That run then passed.
Two scripts of the whole sequence did not bring it about, so `TestARestartedNodeWaitsForNoTailThatWasNeverSaved` gives one node the two messages.

Still open: a node that is told only after the list has lost that entry waits as before. The same run had jobs with 20 hops on a site of six, so keepers that cannot serve may pass a job round until it has had 64.
