# A restore or an import succeeded with objects missing

**Found by** an independent model-run follow-up of earlier leads. A model-run test of the operator's tools showed it for `restore --cell`.

**How it showed.** A range was recovered from a lagging replica while the command retried. It continued after its last acknowledged entry, and exited with 0
although up to 52,000 of 200,000 objects were missing. A repeated import called them deleted.

**Cause.** The last step marked all keys as loaded, whatever the range had.

**Fix.** A run knows how many recoveries the generation of each of its ranges counted at its start, and refuses a range with more. That check is in the one
function that reads a range before each entry, and every entry is conditional on that generation. An import asks for a repetition, which loads the rest.
`restore --cell` repeats itself, and a whole restore needs a new cluster.

Two other designs fail. The spans of the history have harmless gaps at the end of every range, so they cannot prove that all is loaded. A recovery cannot fence
a run of which its survivor has never heard.

**Cost.** An import also fails, and needs a repetition, if one of its ranges merges with a neighbour that was recovered more often.

**Tests.** `TestRunChangesNoRangeThatWasRecoveredSinceItsStart` and `TestRunDoesNotSucceedWithRecordsThatARecoveryHasLost`.
