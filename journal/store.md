# The store's design

These choices were made by reasoning, before the first measurement. The faults below were found by the
simulation and by scripted tests.

## Choices

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Who drives the Raft groups? | One loop per store, with workers only for the disk. | A pool of Raft workers needs locks around every split, merge and snapshot, and cannot replay from a seed. The price is a ceiling: the loop used 0.54 of a core at 120,000 ops/s on three stores. |
| A message for an unknown range | A notice, which makes the sender offer a snapshot. | Uninitialized replicas vote before they have state, and a split must then preserve that vote. |
| Who may send a snapshot? | Any replica. | Only the leader: a new range whose other stores skipped the split could never elect one. |
| Who starts elections? | The store, from peer liveness and its own seeded timers. | Raft's ticks cost CPU on idle ranges and use a random source that cannot be seeded. |
| Where are retries recognized? | At the leader, before proposing. | At apply, every replica must evict records at the same log position, and a split must divide them. |
| When may a frozen range thaw? | When a newer descriptor still has it as `next_range_id`. | "The left generation has moved on" is also true after the merge, followed by a split at the same key. |
| Who drives a merge? | The controller, from descriptors alone. | The left leader may move to stores that have no right replica. |
| A survivor that has not learned that a joint configuration ended | A destroyed outgoing voter answers with a positive response. | Keeping removed replicas for a grace period only shrinks the window. |
| When are peers' marks durable? | Within 250 ms, with the next log write. | Syncing a mark before counting its acknowledgement adds an fsync to each commit, and still leaves the leader's own last batch uncovered. `docs/guarantees.md` states the window. |

## Wrong guesses

- **"The commit index can be written lazily, because the leader repeats it."** Not if the other
  replicas are gone by then. After a power loss, a store fell back into a joint configuration, or forgot a
  freeze that it had confirmed. Admin entries now wait for their commit index to be synced.
- **"A quorum of the applied descriptor can confirm a disk."** That descriptor may be so old that most
  of its voters no longer exist. Replicas that joined later now count too.
- **"A higher term is a better leader hint."** A candidate's unsynced term died with it and outranked
  the real leader for good.
- **"A checkpoint header replaces the entries before it."** They are needed until the flush has
  finished. This one was caught before the code ran.
