// Package promises checks the guarantees in docs/guarantees.md from the outside.
//
// Clients use the public API of a cluster of real processes while seeded faults, splits, merges,
// moves and drains go on. They record what they send and receive, and the record is checked
// against each promise. The package shares no checking code with the product's other tests.
//
// The clients form lanes. A lane works on a few keys of its own, in rounds of some seconds. A round
// ends with a read of every key, which becomes the initial state of the next round. So each round
// is checked and discarded by itself, and a long run needs little memory. Keys that a lane no
// longer uses go to a ledger, which is audited until the run ends.
package promises
