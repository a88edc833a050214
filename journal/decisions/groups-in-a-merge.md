# How a group's commands merge

**Problem.** One rule served all rows of a stream: a delete wins, or else the greater value. So an earlier `DESTROY` beat a later `CREATE`, `DELCONSUMER` beat a claim, and no group could go back. These options were reasoned out on the cases, and only the last was built.

| Option | Verdict |
|---|---|
| The later write wins on every row of a group | A later claim would undo an `XACK`. A later `DELCONSUMER` would drop an entry that another consumer had claimed. A later read would bring back half of a destroyed group. |
| Every removal takes only what it has seen | Each read writes the group's row, so a `DESTROY` would never hold beside a running consumer. |
| A generation in the names of all its rows | Two sides that each create a missing group would not share their acknowledgements. |
| One rule for each kind of row | Chosen. |

- **The group's row** merges as a key does. `CREATE`, `SETID` and `DESTROY` are its `SET` and `DEL`. A read or claim keeps the base, as an increment does.
- **Deliveries and consumers** are ended by `DESTROY` and `DELCONSUMER`. An end beats nothing, so that needed no new rule. `XACK` still deletes.
- **Marks** belong to a round. A new group's round is named after its place and the delete before it, so two sides that make it alike share one. `SETID` begins a round too. If it goes forward, the marks of the last three still count, or the other side's acknowledged entries would come again.

At first a `SETID` that went forward kept its round. A tester showed that its marks then counted even where it had lost.

## Generations after all

Ending the deliveries at a `DESTROY` loses them if the `DESTROY` loses.

| Option | Verdict |
|---|---|
| `SETID` writes them again | Built first. One batch holds about 3,500, and it undid the other side's removals. |
| Keep the value in the ended row, and have a chore bring it back | Not built. Ended rows are in no index, and answers are wrong until the chore has run. |
| Leave the rows, and hide them by a time in the group's row | Not built. Counting pending entries would need a walk. |
| Leave the rows, and give the next group other names | Chosen. The generation is a count, and 0 unless a destroyed one still has rows. So two sides that create a group alike still share it, which was the objection above. |
