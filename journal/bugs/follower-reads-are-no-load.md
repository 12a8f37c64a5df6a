# Reads that a follower serves did not count as a range's load

**Found by** an independent model-run test of the status page.

**How it showed.** 1,500 gets per second of absent keys went to the cache of a follower, and `zephyr ranges` showed 0 for their range. 600 listings per second showed as 0 or as 8,940. Such a range neither split nor moved for its reads.

**Cause.** Only a leader has a load tracker. It dropped a follower's reads, and multiplied the leader's by the number of replicas. That assumes an even spread, but a cache reads the replica beside it, and one prefix goes to one replica.

**Fix.** A follower condenses its reads into samples, each with a key and the cost of the reads that it stands for, and sends them to the leader. The leader records them as it does its own reads, and multiplies nothing.

Sending a rate per interval was rejected. The intervals of two stores drift, so the leader would need each follower's last rate, its age, and its span after a split. Samples need no state.

**Cost.** A follower sends one sample per 64 reads, and one per range that was read in 250 ms, in at most about 24 packets per second and leader's store. An earlier release ignores the field and sends none, so during an upgrade a range shows too few reads. The planner still assumes that the replicas of a range share these reads evenly.

**Tests.** `TestRangeLoadCountsTheReadsOfEveryReplicaOnce` for three paths on a leader and a follower, and `TestRangeSplitsForTheReadsOfAFollower`.
