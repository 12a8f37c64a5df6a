# The probes for flapping links add to an overload

**Found by** a model-run reading of one failure of `TestPromisesHoldWithPositionHolders`, under the race detector at a load average of 130 to 270 on 32 CPUs. A cell did not regain its replication within 90 s. Heartbeats to the controller timed out, so it revoked running witnesses and repaired the replicas of running stores.

**Cause.** The host lacked CPU time, and the other cell's loops slowed down in the same seconds. A simulation then showed that the probes make such a shortage worse. Every link of an overloaded cell has silences, so each cache probed each store, and each store each witness, on a new connection. The logs do not show whether the test would have passed without them.

The simulation had six stores with caches, four witnesses, 50 ranges, 28 sequential callers and the fault test's short dead timeout and lease. Each machine lost 85% of its CPU time for 90 s. Its costs per message and handshake were guesses.

| Code | Seeds | Successful calls per second | Stores declared dead |
| --- | --- | --- | --- |
| Before the probes existed | 6 | 43 to 60 | 0 to 5 |
| With probes | 6 | 17 to 20 | 21 to 32 |
| With probes turned off | 4 | 47 to 63 | 0 to 8 |
| With the fix | 6 | 44 to 88 | 0 to 12 |

**Fix.** A `FlapDetector` neither dials nor pings while its own ticks wait 5 ms on average.

**Wrong guesses.** Turning off the hand-off of starved stores, or the longer election timeouts for slow syncs, did not help. Neither did a quarter of the pings, a threshold of 15 ms, or a pause of 1 s after a late tick. Resting once a link counts as flapping helped in one of four seeds.

**Cost.** The first ping leaves about 0.5 s later, and a node with that lag finds no flapping links.

**What remains.** With 90% of the CPU time lost, the cell collapses without probes too. Calls succeed again within 4 s once all the CPU time is back, but a return to a loss of 80% often did not end the collapse within 40 s. With the default timeouts, no store was declared dead and no witness revoked. `TestKnownBugCellThatLacksCPUTimeDeclaresRunningStoresDead` shows the needless repairs on ten of ten seeds. A test of the goodput was no use: at a loss of 90%, it ranged from 20 to 145% of that at 80% between seeds.

**Test.** `TestFlapDetectorSendsNoPingsWhileItsLoopLacksCPUTime`.
