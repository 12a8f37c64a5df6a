# `recover` finds no range whose new stores were lost at the end of a migration (open)

**Found by** an independent model-run test of `recover`.

**How it shows.** All three new stores are lost in the last step of a migration, and the controller of their cell changes. The keys stay unavailable, and `recover` answers `not_found` in both cells, although the three old voters run with intact data. Nothing is lost, and `salvage` can read those stores.

**Cause,** by reading. No store of the target cell reports the range to its new controller. The source cell treats the range as its own only if [the whole target cell is removed](bug-recover-needs-migration-target.md).

**A fix left to try.** The target's controller could ask the source cell for the descriptor of a span that nobody reports, and then recover from the foreign replicas as it already can. Letting the source recover it would need the target to fence its lost stores too.

**Test.** `TestKnownBugRecoverFindsNoRangeWhoseNewStoresAreLostInTheLastStep`.
