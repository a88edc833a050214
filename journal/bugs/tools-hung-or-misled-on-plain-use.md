# Four tools hung, failed or misled on plain use (parts of 3.9 and 3.10)

**Found by** model-run testers of field use, of limits, of other systems' reports and of the operator's tools, on 0.6.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `atoll carry in` never ended on a solo node that was alone | It waited for a standby | A solo epoch has none to wait for | `TestATruckThatIsAloneTakesAFileIn` in `test/sim` |
| A cut-off solo node raised no `sites_unreachable` | Any island of one counted as "alone", and so blamed nobody | `Status.alone` is the one test of that, and needs the node to have no host | `TestANodeThatWorksAloneWarnsOfTheSplit` |
| `atoll conflicts` printed nothing for minutes with 150,000 lost fields | It added each to one string | A builder: 3 s | The case `conflicts-command-hangs-on-a-large-collection` |
| The package failed where the group, the user or the data folder existed | `postinst` assumed none of them | It makes each that is missing, and takes over a folder that root owns | The case `package-fails-on-a-prepared-machine` |

Each test failed before its fix, and CI runs it.
