# A cell without witnesses stopped at the loss of one store

**Found by** an independent model-run test of [the fix for skipped voters](skip-without-proof.md).

**How it showed.** All witnesses were killed, and writes went on. When one store of three was killed 35 s later, the cell served nothing,
and new witnesses could not join.

**Cause.** An entry that no witness has needs every voter, or the witnesses of its descriptor could later prove that it does not exist. The
descriptors kept the dead witnesses for lack of others, so not even the absence of a voter could commit.

**Fix.** A leader whose witnesses are all revoked removes them from its descriptor. That entry still needs every voter, so each later restart
learns of it, and no voter is skipped. Later entries need only a majority. The controller assigns witnesses again once it has three.

**Cost.** One entry for each range. The wait remains if the store fails before the last witness is revoked, which takes half of
`--dead-timeout` in an idle cell.

**Test.** `TestCellWithoutWitnessesSurvivesTheLossOfAStore` for a user range, and `TestSystemRangeWithoutWitnessesSurvivesTheLossOfAStore`.
The first also passes if a system range keeps its dead witnesses: it needs that range only after new witnesses have started at the same
addresses, and a system range names its witnesses by address.
