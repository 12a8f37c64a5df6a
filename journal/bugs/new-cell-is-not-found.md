# A cell that has just joined is not found

**Found by** a reproduction script of another bug, in one of five runs.

**How it showed.** Right after the `init` of cell 2, a split into that cell got `not_found`.

**Cause.** The admin API takes the list of cells from its own cell's copy of the directory, which the root updates twice a second.

**Fix.** Asking the root is not enough, because the controller that moves the range uses the same copy. So a request for a cell that only the root knows waits until the copy has it.

**Cost.** The refusal of an unknown cell takes one more call.

**Test.** `TestRequestWaitsForACellThatOnlyTheRootKnows`.
