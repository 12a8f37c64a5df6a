# Slow position holders kept a range without a leader

**Found by** an independent model-run test of replication.

**How it showed.** In a cell of six machines whose fsyncs took 600 ms, the loss of one machine left a range with outages of up to a minute. One slow holder
beside a lost zone had the same effect. `status` advised `remove` for running stores.

**Cause.** A holder answers after up to two of its syncs, and counted as silent after 0.5 s. The leader then handed its range to a follower with the same holders.
Each election also started over before the holders had protected its votes.

**Fix.** A holder is silent only while its calls fail, or wait for a store that is not live. A vote that waits for the holders extends its replica's election timeout by that wait.

**Cost.** If only the calls to a live holder are lost, it counts as silent after 2.5 s instead of 0.5 s.

**Test.** `TestSlowPositionHoldersCauseNoFurtherElection`.
