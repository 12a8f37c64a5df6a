# `recover` found no range whose new stores were lost at the end of a migration

**Found by** an independent model-run test of `recover`.

**How it showed.** All three new stores were lost in the last step of a migration, and the controller of their cell changed. The keys stayed unavailable, and `recover` answered `not_found` in both cells, although the three old voters ran with intact data.

**Cause.** In that step the range belongs to the target cell, but its old voters report only to the source. So nothing told the target's new controller of it. The source treats the range as its own only if [the whole target cell is removed](recover-needs-migration-target.md).

**Fix.** The source's controller already asks the target every 2 s about a range that its stores still hold. If they are voters, it now sends the descriptor along, and the target treats that like a store's report. `status` then lists the range as unavailable, and `recover` uses the old voters.

**Rejected.** Letting the source recover the range would need the target to fence its lost stores too. Having the target ask for unreported keys would need a call to every cell, and would return routes that no store holds any more.

**Cost.** Two fields in `LookupRange`, and no further message.

**Test.** `TestNewControllerRecoversARangeWhoseNewStoresAreLostInTheLastStep`.
