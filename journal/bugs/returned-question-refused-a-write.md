# A question that came back cost a write its second

**How it showed.** Just after a heal, a write was refused because its key's state had not come within 1 s. The link was idle enough.

**Cause.** The host asked its neighbour, whose tree had already moved, and that one asked the host. Each then waited for the other. A question is asked again after 1 s, which is just when the write gives up.

**Fix.** A node that is asked for a key by the neighbour that it has itself asked tries again after 100 ms.

**Test.** `TestAVersionStandsOnlyForMembersThatItsNodeShows` failed so on 1 seed of 20.
