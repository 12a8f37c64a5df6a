// Package placement decides where ranges live. Plan is a pure function from a summary of a cell to
// a list of actions: equal summaries give equal plans, and nothing is remembered between calls.
//
// # Order of a plan
//
//  1. Replace the replicas on dead, draining and full stores, first in the ranges with the fewest working
//     replicas. Then separate replicas that share a machine, or else a zone. System ranges take part
//     in this step only.
//  2. Complete each witness set, and replace dead and draining witnesses.
//  3. Migrate ranges between cells.
//  4. Merge small, cold neighbours. Those that are not nearly empty wait longer, because a store does
//     not see the reads that hit a cache. Neighbours in different cells do not merge.
//  5. Transfer leaders, singly or in pairs, and then move replicas.
//  6. If nothing else is left, split a range that is too coarse to balance, or change one witness.
//     The latter comes last because it invalidates the range's cached entries.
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
// # Balance
//
// Each store has a level in each dimension, where 1 is the cell's mean. An action must lower the
// weighted sum of the squared levels, so a cell under steady load cannot cycle. It must also involve
// a store that is further from the mean than the dimension's tolerance. A mean has a minimum, so a
// small or idle cell tolerates more, and so does a cell that has settled.
//
// Further rules keep noise and short bursts from moving data. Two stores must differ by more than
// the action shifts. Actions are ranked by gain per byte copied, so small hot ranges move first and
// cold ones stay. Each move doubles the delay before the range's next one. And a range that has just
// become hot is left to its leader to split.
//
// # Between cells
//
// The root controller pairs the fullest cells with the emptiest. The source picks ranges by the rule
// above, with cells in place of stores, and splits one if none fits. The target checks each offer
// against its own current figures, and answers with stores and witnesses. The range's leader then
// changes stores, witnesses and cell in one step, and both cells report the new span to the root.
// The source plans with its own minimum and its target's maximum over 20 s, so noise moves nothing.
// During a bulk load anywhere in the cluster, only reads and writes cause such moves.
//
// A draining cell skips the pairing and offers every range, the root range included, to the least
// loaded cells. It is removed once it has no range, the directory assigns it no key, and each of its
// stores refuses replicas from other cells, which voids the placements that it granted earlier.
//
// journal/placement.md has the options that were tried, and the measurements.
package placement
