# A cell that has just joined is not found (open)

**Found by** a reproduction script of another bug, in one of five runs.

**How it showed.** Right after the `init` of cell 2, a split into that cell got `not_found`.

**Cause.** The admin API takes the list of cells from its own cell's copy of the directory, which the root updates twice a second.

**Not fixed.** No fix was tried. Asking the root would not be enough, because the controller that moves the range uses the same copy.

**Cost.** The command changes nothing, and must be repeated.

**Test.** `TestKnownBugCellOmitsAnotherThatHasJustJoined` shows the outdated copy.
