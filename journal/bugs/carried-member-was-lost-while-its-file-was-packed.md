# A carried member was lost if it expired at home while its file was packed

**Found by** the author of [the first fix](carried-member-was-lost-at-its-second-expiry.md), by reading. It was then shown in the simulator.

**How it showed.** Four hashes kept expiring and being written again, while a slow node packed a file. The file's site renewed them. When its own file came back, the renewed values were in no history.

**Cause.** The host had one shelf for each member between the word before packing and the word after. The first value to expire took it. But the file's moment is the end of the export, so it had a later one.

**Fix.** For 5 s after each word, the host shelves every expired write that is replaced. The maker awaits the first answer before it packs, and repeats the word every 2 s. If the host has changed or may have missed a word, it packs again (`internal/role/member/carry_word.go`).

**Not chosen.** One shelf would do if the file's moment were exactly that of the word's record. But an export runs beside writes, and ends at no chosen record.

**Test.** `TestAMemberThatKeepsExpiringWhileAFileIsPackedOutlastsThat`. Its slow form and its change of host both failed without the fix.

**Cost.** It needs feature level 2. A file waits for one more write, or up to 2 s with no host. While one is packed, and for 5 s after, each write that replaces an expired member adds a row, until the floor passes it. If the file's site renews that collection, all those values are conflicts.

**Left.** A maker gives up after three packings that each lose their host, and then has only the two words. `TestOpenAFileThatLosesItsHostInEveryPackingLosesARenewal` shows a renewed value lost so, on one of its two seeds. With a host killed every 2 to 3.5 s, 12 of 24 simulated runs lost one. No fix was tried.

The rows have no bound while a site is away. With 60 members that expired every 40 ms, each file added 0.6 MB, and after six one renewed field had 273 conflicts. A cap would drop the value that a file has. A word that packing is over would shorten the 5 s, but must tell several makers apart. Neither was built.

**Since mended by lives.** Shelves and the word are gone. An expired member stays in its row until nobody can renew its life, and packing a file counts as [a meeting with every node](../decisions/when-a-life-may-go.md). That needs no host, so losing one changes nothing. The open test is now `TestAFileWhoseMakerKeepsLosingItsHostLosesNoRenewal`, which fails on the old code.
