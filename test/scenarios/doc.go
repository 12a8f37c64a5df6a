// Package scenarios holds scripted races on the deterministic cluster of package simulation.
//
// Each test sets up one race, asserts that the race has occurred, and then asserts the outcome.
// When it ends, all faults are removed, the replicas must have equal checksums, and the history of
// the clients must be linearizable. README.md maps each known fault to its test.
package scenarios
