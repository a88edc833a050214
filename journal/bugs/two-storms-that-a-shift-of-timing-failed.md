# Two storms that a shift of timing failed (parts of 6.1 and 6.9)

**Found by** CI's own seeds, once other fixes had made some messages a few bytes longer. Both bugs were older. No seed or limit was changed.

## A flapping path that saved no write (`TestFreeingChaos`, seed 19)

A path of 12 ms was down for 2.36 s and up for 0.2 s, again and again. One side went 5.04 s with no saved write.

A proof crossed in each return, and the elector took that for service, so the side never parted from the path. It allowed three round trips for a write, and nothing for the batch and the three syncs, which on a short path are most of its time.
After a break as long as a real split, a meeting must now last 100 ms more (`saveTime`). That is still a timer. The fact would be a saved write of this node, which an idle node never has.

## A cache that waited for both its lenders (`TestSeedsThatOnceFailed`, seed 30044077)

A cache crashed with a full disk, so its next run had to meet all the keepers of its site. Both were host and standby of its next epoch, but one was killed 70 ms later, before a proof. The cache refused increments until that one was back.

An open epoch has named all that its two leaders hold. So a loan whose lenders lead it becomes an ordinary loan of that epoch (`findLeaders`), which either leader repays. Each further reminder also used to make the same loan again, and now only the first does.

That also mended the script of an open test, in which the other keeper died just as this one started. It is now `TestAKeeperThatCrashedWhileItsDiskHungServesIfItsMateHasOnlyJustDied`. In the open test, that keeper has been dead for 3 s.

**What lost.** "One absent node can have saved nothing alone" would end more such waits. But a node with a bad disk may not know of a node that joined that one, so a key could go back.

No tester who did not write these two fixes has tried them yet.
