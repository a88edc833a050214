# A scan listed the reserved key of a row

**Found by** a model-run developer, while reading how a node remembers rows.

**How it showed.** A site saved `HSET ward beds 1` over a thin link, and was cut off. A scan there gave `ward`, and also the reserved key under which that field is stored.

**Cause.** A page is joined with the keys that the node has shown and its source lacks. Rows were among them.

**Fix.** `aheadOf` leaves rows out. It costs nothing while the source has all that was shown.

**Test.** `TestAScanOfACutOffSiteListsNoRow`.
