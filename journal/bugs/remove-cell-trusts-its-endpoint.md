# `remove --cell` trusted its endpoint

**Found by** a model's reading of the code, after a test had shown the same mistake in the removal of a store.

**How it showed.** If only the endpoint was cut off from a cell, the command declared that running cell lost. It asked for no confirmation, and exited with 0 although another cell had not recorded the loss.

**Cause.** It used the status that the endpoint collects, and took a silent controller for a warning.

**Fix.** Each other controller first asks the cell's stores in a dry run, and any answer refuses the command. A terminal gets a prompt, because no check finds a cell behind a complete partition. The command fails until every cell that is not lost has the record.

**Wrong guess.** A controller of version 5 was expected to ignore the new field, and so was the simulation's check of formats. It refuses it, as a model-run test of the fix showed. The command then goes on without that controller's dry run, and the check knows the rule.

**Cost.** One more second. Of two lost cells, the first removal fails after it has been recorded.

**Tests.** `TestRemoveRefusesACellThatAnotherCellReaches` and `TestRemovalOfACellIsIncompleteUntilEachSilentCellIsRemoved`.
