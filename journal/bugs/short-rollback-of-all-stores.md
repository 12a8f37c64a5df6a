# A short rollback of all stores went unnoticed

**Found by** an independent model-run test of [the fix for outdated witnesses](outdated-witness.md).

**How it showed.** All stores were killed right after a Put, and restored from images taken right before it. The witnesses ran
throughout, and the cell served the old value.

**Cause.** A store sent its durable position to the witnesses every 250 ms, and a witness saved it up to 250 ms later, even if it
was stopped gracefully in between.

## Fix

A store sends its position to the witnesses after every sync of entries, before any acknowledgement that depends on that sync. The
position has one hop to go, and the write's acknowledgement at least two. A witness that stops gracefully saves what it has.

## Why the announcements cannot do it

The witnesses of a user range record each write before its commit, so comparing their positions with the logs looks like the fix. But a
write is announced while it is being synced. These two cases leave the same disks and the same announcements:

1. The write is acknowledged, and all stores are rolled back to just before it.
2. All stores lose power before any has synced it.

The second is an ordinary crash under load, after which the cell must serve. `TestAnnouncedWriteThatNoStoreHasSyncedIsNoRollback` has it.
Only a message that is sent after the sync tells the two apart.

## What remains

No write waits for that message. So a rollback of all stores goes unnoticed if the messages about the lost syncs were lost too, or if
most witnesses crash within 250 ms and one save of them. `TestBeyondFaultModelCrashedWitnessesMissARollbackOfTheLastWrite` shows the second.

| Option | Verdict |
| --- | --- |
| Announce an entry only once a majority has synced it, with their positions | Closes the first gap only. It adds a round trip to every write. Not built. |
| Announce after the leader's own sync | Exposes only the leader, which then counts as one lost disk, and its peers serve. Not built. |
| Save at once instead of after 250 ms | Leaves a shorter gap. Under load a witness would replace its file without a pause, often on a store's disk. Not built. |
| Write each position to a second file, without a sync | Nearly closes the gap for a killed process, but not for a power loss or a restored image. It needs a new stored format. Not built. |
| Commit only once a majority of the witnesses has synced the stores' positions | Closes both. Every write waits for two fsyncs in series, and a cell without a majority of its witnesses cannot commit their revocation. See the prototype below. |

## No complete fix exists

The second release assumed that at most a minority of a range's disks is rolled back. It also said, without a condition, that the witnesses reveal a rollback of
all stores. That sentence contradicts two of its other promises: that writes resume with two of three witnesses lost, and that one lost witness costs nothing.

1. Witnesses 1 and 2 crash at time T. A Put is then acknowledged, as the first promise requires. All other nodes stop, and the stores are rolled back to T.
   The stores and witnesses 1 and 2 start.
2. All nodes lose power at T. The stores and witnesses 1 and 2 start.

Every node that runs has the same disk and the same memory in both histories, whatever the protocol, so the cell does the same in both. The second promise requires it to serve
in the second. So it serves in the first, without the Put.

## A partial fix exists, and is not in the product

That argument does not cover witnesses that crash just after the acknowledgement. To reveal that rollback, a witness must sync something between the stores' sync
and the acknowledgement. Otherwise its disk is that of an ordinary power loss before the stores' sync. So any fix puts two fsyncs in series into every write.

A prototype did that. A store finished a sync only once a majority of the witnesses had saved its position, or the calls had failed or taken 500 ms.
The rollback of the known-bug test was then revealed, the other scenarios passed, and the first history above still elected a leader. One client's sequential Puts on one machine, in alternating runs:

| Build | Median in ms | p99 in ms |
| --- | --- | --- |
| Product | 4.2, 3.9, 4.3 | 9.7, 8.6, 9.7 |
| Prototype | 10.0, 11.8, 11.1 | 21.5, 19.1, 24.3 |

### The prototype breaks the promise about lost witnesses

Both builds then ran alternately as real processes, three times each, with three stores, three witnesses and a cache on 3 CPUs of a shared machine. Beside an offered load of
1,000 Puts per second, two clients timed their own Puts, retries included. Each fault lasted 4 s. For a slow disk, `strace` added 100 ms to each fsync.

| Witnesses | Product, median in ms | Prototype, median in ms | Product, maximum in ms | Prototype, maximum in ms |
| --- | --- | --- | --- | --- |
| No fault | 5, 3, 10 | 25, 11, 35 | 17, 12, 39 | 49, 32, 344 |
| 24 witnesses, no fault | 17, 19, 17 | 114, 133, 101 | 35, 54, 74 | 236, 266, 166 |
| One slow disk | 6, 7, 7 | 25, 15, 25 | 17, 18, 17 | 65, 36, 63 |
| One hung disk | 6, 6, 6 | 23, 15, 19 | 21, 20, 23 | 70, 31, 41 |
| Three slow disks | 7, 4, 10 | 820, 804, 708 | 21, 14, 59 | 829, 2,897, 821 |
| Three hung disks | 6, 6, 8 | 992, 510, 2,048 | 19, 19, 28 | 2,032, 938, 2,054 |
| One paused | 5, 4, 7 | 14, 12, 16 | 14, 12, 21 | 51, 28, 38 |
| One paused, one slow disk | 6, 4, 7 | 828, 816, 840 | 14, 15, 27 | 1,889, 826, 871 |
| One killed, one hung disk | 5, 5, 8 | 523, 495, 516 | 13, 15, 24 | 535, 527, 531 |
| Two paused | 4, 4, 9 | 18, 10, 14 | 707, 710, 695 | 709, 696, 704 |
| Two cut off | 4, 4, 8 | 10, 22, 14 | 709, 718, 682 | 719, 733, 733 |
| Two paused, one slow disk | 6, 7, 6 | 534, 3,515, 1,492 | 681, 714, 700 | 3,105, 3,516, 1,733 |

No node crashed, and the last write of both clients was read back in every run. With fast disks the prototype costs only time. With one slow witness disk it breaks both
halves of [the promise](../../docs/guarantees.md#availability), which the product keeps. One lost witness raises the median from 25 ms to over 800 ms, and with two lost, a Put took over 3 s in two of three runs.

So it stays out. It would turn an ordinary fault into a near outage, to reveal a rollback that is outside the assumptions. A shorter timeout would limit the
delay, but a write that stops waiting is as unprotected as it is today.

## Cost and tests of the fix

**Cost.** One message without a reply per sync and witness of the cell, so it grows with the product of stores and witnesses. An independent
model-run test measured these cores at 1,000 Puts per second on 4 CPUs, in one run each:

| Witnesses | All witnesses, before and after | All stores, before and after |
| --- | --- | --- |
| 3 | 0.14, 0.33 | 0.72, 0.79 |
| 24 | 0.27, 1.47 | 0.74, 0.95 |

A disk that loses its last milliseconds while a witness runs
is now quarantined and rebuilt, as after any longer rollback, where it often caught up unnoticed.

**Tests.** `TestWitnessesRevealARollbackOfTheLastWrite`. The random runs drop these messages in most rollbacks of one store, so that
they still cover a rollback which nobody notices.
