# A closed client's write: keep the guards, and drop nothing in silence

**Problem.** A node guesses whether a closed client's write was overtaken by its app's next. [The two runs look the same](runs-that-look-the-same-clients.md), so each rule that saves one harms the other. Where it guessed wrongly, the write was gone, with no error and no history. Of 600 counting scripts beside a setter of a key that they only read, 579 never ran.

## Options

| Option | Result |
|---|---|
| 1. Closing changes nothing. Each write that a node has read runs whole, in the order of arrival. [The patch](closing-changes-nothing.patch) is against release 0.5.0. | It removes 1,229 lines and adds 42. Of 84 cases, 65 hold. Two open ones now hold, and 15 more fail: in each a held or cancelled write undoes a confirmed one. |
| 2. As 1, but a closed connection's write keeps what it replaces as a conflict | It saved 2 of those 15. The close often comes after the write has started. |
| 3. As 1, and keepers hold 10 minutes of their logs, for a command that lists a key's recent values | Not built. It would take about 1.2 GB at peak load, and the key would still show the older value. |
| 4. Keep the guards and add no guess. What they leave out goes to the history, or is counted and logged. | Chosen. |

Option 1 is legal, since an unanswered write may take effect at any later time, and Redis does the same. It lost because one of the two writes was confirmed and the other was not. Where a node must pick, it keeps the confirmed one.

## What was built

- **Values.** After it has put a command before its rivals, the node compares the ops that are left with the command's own. Each missing `SET`, field, member or score goes to its history, by the op that restores a backup's conflicts. The host skips one that its key shows anyway.
- **The host's part.** A step that it skips for another node's write has a status of its own, so the node treats it in the same way.
- **Scripts.** Only the host learns which keys a script writes. So the node declares an overtaken key as one that may only be read, and the host refuses the script if it changes that key. This needed no new field.
- **Counts.** `atoll_writes_left_out` counts each such command, and the log names its client and keys.

## What is only counted and logged

| Write | Why it has no conflict |
|---|---|
| A delete, an increment, a deadline, a trim, an edit or a refused script | It has no value of its own. |

At first that also held for an `XADD`, a command under an ID and a refused write. [They have conflicts now](../bugs/closed-values-were-in-no-history.md).

## What failed, and wrong guesses

- I first meant to keep no value whose rival was surely sent later, since any store would have replaced it. But the rival can still be refused after the node has decided. So every value is kept.
- A half-closed client's script cannot be asked whether it still reads, since the first byte of its reply is unknown. A byte of urgent data would ask without that, but [it has hung proxies](../bugs/cancelled-write-ran-late.md). So a script after a silence, behind a `SET` of an open connection, still gets `TRYAGAIN`, as a proxy's held script must.

## Cost

An app that cancels a write and makes another at once can leave the first as a conflict. Each such request costs a second one. A closed client's writes of several keys each go in a request of their own, since the host may refuse one whole. Clients that wait for their replies pay one comparison for each flush.
