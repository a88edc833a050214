# A carried member was lost at its second expiry

**Found by** the author of [the shelves](write-after-an-expiry-erased-a-renewed-member.md), by reading.

**How it showed.** A file took a hash to a site with no link, which renewed it. At home it expired, and a field was written again. The renewed value was then in no history, if that field had expired and been written once before under the same host.

**Cause.** A member has one shelf for each parting. A file gives the other site a newer collection, though no node leaves.

**Fix.** A node that makes a file tells its host, which then uses new shelves. It does so before and after packing, since the file's moment lies in between, and repeats the word until it is saved. The host keeps it only in memory, as its successor has shelves of its own. A keeper with no host still makes files: it has left its island, which is a parting.

**Test.** `TestAMemberThatAFileTookAwayOutlastsItsExpiryAtHome` in the simulator, and `TestAMemberRenewedAfterACarriedFileOutlastsItsSecondExpiry`.

**Cost.** It needs feature level 2. A file waits for one write, or up to 2 s with no host. A member that keeps expiring takes up to two more rows for each file, until the floor passes them.

**Left** was [a member that keeps expiring while the file is packed](carried-member-was-lost-while-its-file-was-packed.md).
