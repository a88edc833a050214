# A keeper refused a `PEEK` of a key that it had

**Found by** a model-run tester with a record of all requests, as a lead. `fresh-reads/keeper-behind-a-thin-link-refuses-peek` now shows it.

**How it showed.** A keeper that served through another node gave `STALE` when that node did not answer.

**Cause.** It asked the node that might know better, and never went back to its own copy.

**Fix.** It gives that node half of the command's time, and answers from its copy after any refusal. That is the last value that it knows, which is all that `PEEK` promises. The age is the copy's own, or nil if it has none.

**Test.** `TestAKeeperWhoseStandInIsSilentPeeksAtItsOwnCopy`.

**Cost.** Behind a link that takes over 1.2 s, such a keeper gives its own older value, with that age.

**Left, on purpose.** A node that has just started or woken refuses until it [knows its users](../decisions/users.md).
