# A closed client's script was dropped for a key that it only read

**Found by** a model-run tester of [the fixes to closed clients' writes](closed-write-undid-a-later-script.md).

**How it shows.** Clients send scripts that write one key and read another, and close. Open connections of that machine keep setting the second key. Of 600 scripts, 553 to 575 never ran. Release 0.4.0 ran them all.

Under such a load, 96 transactions with a `SUNIONSTORE` left over 3,000 needless conflicts, beside others that stored to the same key.

**Cause.** A node cannot tell which keys a script will write, and leaves it out if a `SET` of any has got ahead. A `STORE` that comes last keeps what it replaces.

**Fix.** The node marks the overtaken keys, and [the host refuses the script only if it changes one](../decisions/closing-changes-nothing.md). A `STORE` keeps no member that it makes again with the same value. Now none of the 600 scripts is lost, and 600 stores leave no conflict, where they left 2,115. Of 200 scripts that close only their sending side beside 24 setters, none is refused, where 62 were.

**Tests.** `commands-run/closed-scripts-are-dropped-beside-a-setter`, `commands-run/closed-stores-leave-needless-conflicts`, `TestAScriptRunsWholeUnlessItWritesAShieldedKey` and `TestAStoreThatComesLastKeepsOnlyTheMembersThatItChanges`.
