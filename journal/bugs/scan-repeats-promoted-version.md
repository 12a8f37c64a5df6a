# A scan counted a promoted version several times

**Found by** two independent model-run tests, of the new calls and of the limits of the data.

**How it showed.** After the delete markers of 40,000 objects had been removed, an aggregate with `includes_history` counted 40,005. A key
that was rolled back by 40,000 versions had its only version returned three times.

**Cause.** A promoted object is returned before the deleted records of its newer versions, but its position follows them. A page that
reached its limit of deleted records among those resumed before the object. `ListVersions` hid that by taking the maximum with its last item.

**Fix.** `getHistoryPosition` never returns a position before the object that the cursor has passed.

**Tests.** No model test had reached the limit of 16,384 records. The limits of steps, bytes and read bytes are now a field of the state machine, and the
model tests of all five listings draw them as low as 2 steps and 1 byte. `TestFilteredScanMatchesModel` then shows the bug. The simulation keeps the default
limits, because it checks that one page has all versions of a key from one moment.
