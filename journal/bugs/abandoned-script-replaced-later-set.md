# The Go client's abandoned script replaced its later `SET`

**Found by** a model-run tester of clients (`clients/go-abandoned-eval-replaces-later-set`).

**How it showed.** A proxy held an `Eval` for 0.5 s. The client gave up, and saved a `SET` of the same key. The script then ran, and the saved value was in no history. `SMOVE`, `ZMPOP` and `XGROUP` did the like.

**Cause.** The client took a command's first argument for its only key, unless a list said otherwise. So the floor went to the script's text.

**Fix.** Any argument now counts as a key that is overwritten (`api/written`). Lists only narrow that, so that values take no room in the token, and a command that they lack is safe.

| Option that lost, on paper | Why |
|---|---|
| Import the node's table of commands | The public client would need Lua, and Linux. |
| Ask the node | A user may lack the right to `COMMAND`, and `Token` needs no node. |
| A floor for all keys | Every write waits 1.8 s after it, and increments get no protection in a split. |

**Tests.** `TestALostWriteGivesAFloorToAKeyInAnyPlace`. `TestAClientKnowsTheKeysOfEveryWrite` compares the client's keys with the node's own ops, and `TestEveryWriteHasASample` fails for a new write that it does not cover.

**Cost.** After a lost write that no list narrows, a key that equals one of its other arguments gets a needless floor.
