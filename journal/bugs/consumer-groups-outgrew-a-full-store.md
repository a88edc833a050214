# Consumer groups outgrew a full store

**Found by** a model-run tester of storage (`storage/consumer-groups-outgrow-a-full-store`).

**How it showed.** Eight groups read a stream with no `XACK`, and a full store of 8 MiB grew to 85.

**Cause.** Each stream command said by hand whether it grows, and a delivery did not.

**Fix.** In a full store the host weighs the rows that any stream command makes and removes. A quarter past the limit, it refuses one that adds more, unless that is a trim or a delete. Refusing at the limit would keep consumers from draining the stream that has filled the store.

**Test.** `TestAnOverfullStoreRefusesDeliveriesAndTakesTheirEnds`.

**Cost.** After a merge that takes a store that far past its limit, groups get no new entries until some keys or entries are deleted.
