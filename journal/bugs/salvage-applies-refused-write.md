# Salvage applied a write that the range had refused

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

An independent model-run test of the backup fixes found it. With a flipped bit in the log frame that created a key, the restored cluster served a later `if_absent` put that had returned `failed_precondition`.

The cause came with the replay of entries after a lost one, which evaluated conditions against a state that lacks writes.

The outcome of such a condition is unknown, so salvage now skips conditional puts and deletes once the exact replay has ended. The cost is that the successful ones are missing too, in a span that is listed as possibly lacking writes. `TestConditionalWritesAfterALostEntryAreSkipped` shows the bug.
