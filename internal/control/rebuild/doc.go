// Package rebuild replaces a system range or the root range whose majority is lost. It is the logic of `zephyr rebuild`.
//
// # Steps
//
//  1. [MakePlan] asks every store of the cell that it can find for its descriptors, and the other cells for their record
//     of it. It refuses if any node is in contact with a silent store. The operator confirms that those are stopped.
//  2. All answering stores are told that the silent ones are lost. Each then saves a fence with the next epoch. It takes
//     only one for each epoch, so of two concurrent rebuilds at most one goes on.
//  3. Empty stores that the new range needs get IDs.
//  4. One voter creates the range, and the others get it by a snapshot. An interrupted rebuild can therefore
//     only be finished already, or be repeated under a later epoch.
//
// # The fence
//
// A store that knows an epoch runs no controller of an earlier one, and destroys that replica. Epochs travel in the answers
// without which a booting store admits no replica: those of the other voters, its position holders and the witnesses. They also
// travel in heartbeats, in both directions, and a controller asks the other cells before it serves after a boot. So the old
// voters learn of the rebuild before they can serve, unless every node that answers them has missed it too.
//
// # The new state
//
// A surviving replica may lack committed records, so nothing that carries safety is copied from it.
//
//   - Node IDs continue after a gap. The versions of rosters, cell records and the directory start above those of the last epoch.
//   - All witnesses are revoked and all registrations ended, because the lost records may have done that to any. The first
//     controller waits out the leases before it says so.
//   - The list of recoveries is derived from the generations of the ranges.
//   - A cell gets the directory from the root. A root collects the cells' copies and settings, and their descriptors for the keys
//     without a span. It assigns the remaining keys to a cell, which counts them as missing.
//   - The list of cells is only a lower bound. A recovery, which would supersede the range of an unknown cell, needs the operator's list.
package rebuild
