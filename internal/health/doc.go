// Package health decides which nodes and links work well enough for which job. It has no I/O and no clock of its own.
//
// A store's [Monitor] rates its links, disk and clock. The controller puts the reports of the stores and caches into a
// [ConnectivityMatrix], from which [DeriveVerdict] computes who may lead, which caches are listed and which stores can
// exchange a replica. Both turn a fault into a decision with an [Exclusion]. docs/health.md has the design.
//
// No verdict carries safety. A wrong one costs a transfer, an election or the entries of a cache.
package health
