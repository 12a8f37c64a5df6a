// Package placement decides where ranges live. Plan is a pure function from a summary of a cell to
// a list of actions: equal summaries give equal plans, and nothing is remembered between calls.
//
// # Order of a plan
//
//  1. Replace the replicas on dead, draining and full stores, first in the ranges with the fewest working
//     replicas. Then separate replicas that share a machine, or else a zone. System ranges take part
//     in this step only.
//  2. Complete each witness set, and replace dead and draining witnesses.
//  3. Grant the offers of other cells.
//  4. Relieve the cell and its stores of load, if they are near their capacity.
//  5. Merge small, cold neighbours. Those that are not nearly empty wait longer, because a store does
//     not see the reads that hit a cache. Neighbours in different cells do not merge.
//  6. Even out the stores' loads by transfers of leaders, which copy nothing.
//  7. Move ranges for their space, to other cells and to other stores.
//  8. If nothing else is left, split a range that is too coarse for a transfer, or change one witness.
//     These come last because they invalidate the range's cached entries.
//
// Splits by size and by load are not planned here: the range's leader decides them with splitpolicy.
//
// # Failure domains
//
// The loss of any one machine or zone must leave a range a quorum of its voters, and one of its
// witnesses. That is a constraint: a machine has at most one member, and a zone at most as many as
// the range can lose. A repair or drain that would violate it waits. The limits follow from all
// nodes of the cell, those that are down included, so an outage does not relax them. Only a cell
// with too few machines or zones has no such limit. There, and within the limits, members share as
// few domains as they can. A move changes one voter or the whole set, and both sets of its joint
// configuration meet the limits, so it keeps both quorums.
//
// # Capacity
//
// Stores and cells follow the same rules, as bins with a capacity for load and one for bytes. The load is
// CPU time, estimated from the ranges' rates. A store's capacity follows from its CPUs, or is its present load
// while its writes or lookups wait. An uneven load is no reason to copy data.
//
// Data moves for load only from a bin near its capacity (relief.go), which has been so for a while, or has much
// more load than the others because of new load. Only ranges with at least the bin's average load per byte move, and
// only if the relief pays for the copy or the overload is chronic. Load that no split can divide does not
// count. These moves have a copy budget of their own, so cold moves never delay them.
//
// Data moves for space only to a bin that is far below the mean, as a new one is, or from disks that are
// much fuller (space.go). The bytes of the last minutes' writes do not count, so a flood displaces nobody.
//
// Each move or transfer must lower the higher of two levels by more than noise explains, and doubles the delay before
// the range's next one. A range that has just become hot is left to its leader to split.
//
// # Between cells
//
// The root controller names, for each cell, the least utilized cells and those that should take its bytes.
// The source picks ranges by the rules above. The target checks each offer against its own current figures,
// and answers with stores and witnesses. The range's leader then changes stores, witnesses and cell in one
// step, and both cells report the new span to the root. During a scatter or a bulk load anywhere in the
// cluster, nothing migrates for space.
//
// A draining cell skips the pairing and offers every range, the root range included, to the least
// loaded cells. It is removed once it has no range, the directory assigns it no key, and each of its
// stores refuses replicas from other cells, which voids the placements that it granted earlier.
//
// journal/capacity.md has the options that were tried, and the measurements.
package placement
