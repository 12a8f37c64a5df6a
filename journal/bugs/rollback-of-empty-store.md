# The promise check expected a new ID after the rollback of an empty store

**Found by** repeating the test suite. `TestPromisesHoldWithPositionHolders` failed with the seed 13578598964289746273.

**How it showed.** The first fault was a rollback, and the check then waited 90 s for the store to give up its ID.

**Cause.** The check was wrong. It chose among all stores of a range's cell. In a cell of six, that store had joined 3 s earlier, and by the controller's events got its first replica
2 s after the rollback. It had acknowledged no log entry, and only a store's own log position can cost it its ID.

**Fix.** The fault requires the new ID only of a voter, to whose ranges it also sends a write. A first fix chose only voters, and so no longer rolled back a position holder without replicas.

An independent model-run review has confirmed this. It notes that the fault no longer rolls back a position holder without replicas.
