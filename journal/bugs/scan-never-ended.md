# A listing never ended when its pages went to different nodes

**Found by** a model-run tester of clients, through a round-robin proxy.

**How it showed.** With 100 deleted keys in a row, every page of `GET /v1/keys` was empty and had a cursor.

**Cause.** The part of the Go client's cursor that worked on any node was the last key returned. An empty page did not move it.

**Fix.** A scan that starts from the cursor `.` gets cursors that spell out the next key. The client uses those, and its two-part cursor and second try are gone.

**Tests.** `TestAScanThatChangesNodesPassesDeletedKeys` and `TestAPortableCursorPassesDeletedKeys`.

**Cost.** An HTTP cursor from an earlier release is refused as invalid. This release's Go client cannot scan an earlier node.

**In `cases/`:** `clients/http-scan-never-ends`.
