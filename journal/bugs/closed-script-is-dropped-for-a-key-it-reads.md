# A closed client's script is dropped for a key that it only reads (open)

**Found by** a model-run tester of [the fixes to closed clients' writes](closed-write-undid-a-later-script.md).

**How it shows.** Clients send scripts that write one key and read another, and close. Open connections of that machine keep setting the second key. Of 600 scripts, 553 to 575 never ran. Release 0.4.0 ran them all.

Under such a load, 96 transactions with a `SUNIONSTORE` left over 3,000 needless conflicts, beside others that stored to the same key.

**Cause.** A node cannot tell which keys a script will write, and leaves it out if a `SET` of any has got ahead. A `STORE` that comes last keeps what it replaces.

**Fix.** None was tried.

**Test.** The open case `commands-run/closed-scripts-are-dropped-beside-a-setter` shows the loss. The conflicts have no test.
