# The replica as a state machine

## Problem

Package `store` had 6,278 lines, and 18 of its types pointed back to `*Store`. A replica called the log, the peers, the witnesses and the
reader directly, and they called back into it in the middle of an event. So nothing could be tested without a cluster. Seven operations
polled every 5 ms for a replica to become ready.

## Options

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| How do effects leave a replica? | Each event returns typed actions. | A host interface, as `raft.Node` has, would need about 30 methods, and would keep the calls back into the replica. etcd's `Ready` struct loses the order between its lists. Neither was built. |
| What if executing an action causes another event? | Both share one queue, first in, first out. | With a list per event, the inner event's entries would be saved before the outer one's. |
| Who owns the queue's memory? | The store lends it to a replica until the queue is empty. | A queue per replica has left the CPU's cache by the next event. |
| Where do queued writes and reads live? | In the store, beside the replica in one allocation. | They need the engine and the admission limits, and they are batched across ranges. |
| How does an operation wait? | On one `event.Condition` per store. | A list of waiters per cause: several operations depend on two replicas. |

## Cost

Each run was `bench --local` with `main.json`, 400,000 keys and 130,000 arrivals/s on 7 reserved CPUs of a busy 32-core guest. The figures are
`perf` samples at 2 kHz over 4 s, in the store's own code on the loops of three stores. The builds alternated, and differ only by this change.

| Ranges | Change | Before | After |
| --- | --- | --- | --- |
| 500 | Actions alone | 3,980, 4,247, 4,214 | 4,486, 4,277, 4,407 |
| 500 | With the two savings below | 3,944, 4,153, 3,686 | 3,708, 3,940, 4,281 |
| 6 | With the two savings below | 2,718, 2,701, 2,182 | 2,545, 2,558, 2,155 |

So the actions alone cost about 6% of that code, which is under half of a loop. Two savings, which were not measured separately, bring it back
to within the noise: replicas are found in an open-addressed table, where the built-in map took 1.6% of a loop, and an announcement takes one
allocation instead of two. An action allocates nothing. An entry still allocates its data on each store, and its announcement and gate entry on the leader.

## Wrong guesses

- **"Waking a waiter at once only removes latency."** The polling had left gaps between admin entries, in which the queued writes were proposed.
  Without it, 30 queued splits all overtook a write that waited for its round. No existing test noticed. Writes are now proposed after each admin entry.
- **"Ticks are precise enough for a merge's deadline."** The abort came up to 50 ms later, and a scenario's call timed out first. The deadline has its own timer.

## Delays that stayed

| Delay | Why no event replaces it |
| --- | --- |
| `reclaimInterval` | A connection stalls by the passing of time, and each pass visits all connections. |
| `positionSaveInterval` | It lets the durable positions of all stores share one rewrite of a witness's identity file. |
| `scanRetryDelay` | A connection does not report that it has drained. |
| `ExhaustionRetryDelay`, and the local cluster's `pollInterval` | They wait for the operating system or for another process. |
| `splitRetryDelay` of the admin service and its client | They are backoffs after an error from another node. |

## Fast codecs

Generating them only for the request path and bulk transfers removed 36,000 of the 100,000 lines in `gen/`. The generator expects every message of a
package to have its methods, so four messages forward them to package `proto`. A package of their own for the controllers' messages would avoid that, but
would rename every use. Package `proto` refuses strings that are not UTF-8, so a node now checks its name, zone and addresses.
