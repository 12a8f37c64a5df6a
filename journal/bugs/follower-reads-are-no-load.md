# Reads that a follower serves do not count as a range's load

**Found by** an independent model-run test of the status page.

**How it shows.** 1,500 gets per second of absent keys went to the cache of a follower, and `zephyr ranges` showed 0 for their range. 600 listings per second showed as 0 or as 8,940.

**Cause.** Only a leader has a load tracker. `recordRead` and `recordScan` drop a follower's reads, and multiply the leader's. That assumes an even spread, but a cache reads the replica beside it, and one prefix goes to one replica. By the code, such a range neither splits nor moves for its reads.

**It is open.** A fix would have followers report their rates and key samples to the leader.

**Tests.** `TestKnownBugReadsOfAFollowerDoNotCountAsLoad`. In its control the leader serves the same reads.
