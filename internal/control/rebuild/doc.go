// Package rebuild replaces a system range or the root range whose majority is lost. It is the logic of `zephyr rebuild`.
//
// # Steps
//
//  1. [MakePlan] asks every store of the cell that it can find for its descriptors. The operator confirms that the
//     silent ones are stopped.
//  2. Each answering store saves a fence with the next epoch. It takes only one for each epoch, so of two
//     concurrent rebuilds at most one goes on.
//  3. Empty stores that the new range needs get IDs, and all stores are told that the silent ones are lost.
//  4. One voter creates the range, and the others get it by a snapshot. An interrupted rebuild can therefore
//     only be finished already, or be repeated under a later epoch.
//
// # The fence
//
// A store that knows an epoch runs no controller of an earlier one, and destroys that replica. Epochs travel in the answers
// without which a booting store admits no replica: those of the other voters, its position holders and the witnesses. They also
// travel in heartbeats, in both directions. So the old voters learn of the rebuild before they can elect a controller, unless
// every node that answers them has missed it too.
//
// # The new state
//
// A surviving replica may lack committed records, so nothing that carries safety is copied from it.
//
//   - Node IDs continue after a gap. The versions of rosters, cell records and the directory start above those of the last epoch.
//   - All witnesses are revoked and all registrations ended, because the lost records may have done that to any. The first
//     controller waits out the leases before it says so.
//   - The list of recoveries is derived from the generations of the ranges.
//   - A cell gets the directory from the root. A root collects the cells' copies, and their descriptors for the keys without a span.
package rebuild
