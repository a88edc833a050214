# An edited token stamped a key a year ahead

**Found by** a model-run tester of clients (`clients/edited-token-makes-earlier-writes-win`).

**How it showed.** One `SET` under a token with an edited floor lifted all later writes of its key. Time no longer decided that key's merges.

**Cause.** A node took any floor, since it [may be from another island's clock](far-floors.md).

**Fix.** Clients join tokens and raise floors, so a token cannot be signed. But the time can. A token with floors has a *seal*: a time that its node's clock or writes have reached, and a MAC of that. From feature level 2, a node takes no token with a floor over a minute past both its seal and the mesh clock. The key is the mesh's name in data folders, which outlasts a change of secret and is in no token.

**Test.** `TestOnlyANodeCanPutAFloorFarAhead` failed without it. It also requires that a floor from an island which is a day ahead is taken.

**Cost.** Such a token has about 24 more characters, and a node computes one HMAC to give or take it. A Go client of 0.4.0 drops the seal. If it brings a floor to an island whose clock is over a minute behind, it gets `TRYAGAIN` there.

**Left.** An edit can still gain a minute. Whoever has read a data folder can make seals. One in eight sessions that began under 0.4.0 has an ID that leaves no room for one.

**What failed.** The first encoding put the seal above every possible ID. No release reads a number that large.
