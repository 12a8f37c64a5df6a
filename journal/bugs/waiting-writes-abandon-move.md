# A move was abandoned because its range's writes waited

**Found by** the logs of [a flood on cells that lacked CPU time](../fast-moves.md#a-fourth-pass).

**How it showed.** Three seconds into its move, a part of a running flood failed with `abandoned its move: its load has ended`. It stayed in its saturated cell.

**Cause.** A move for load ends when its range's rate falls below an eighth. That rate counts proposals. A leader whose followers are starved can propose nothing for a whole interval, and the tracker then drops the rate at once.

**Fix.** The leader tests the rate only while the range has no admitted write.

**Cost.** A move continues after its flood if the range's remaining writes always overlap.

**Tests.** `TestMoveForLoadEndsWithItsLoadAndNotWhileItsWritesWait`.
