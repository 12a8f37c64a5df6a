# Wrong clocks and expired requests

## Problem
A store refused every write at or below its *horizon*, the highest first-sent time of any evicted
record. The horizon was stored and travelled with snapshots. One put from a machine whose clock was 8
hours ahead therefore stopped all writes of the cell for 8 hours, also on new disks.

## What is possible
Suppose that all clocks are ahead by D, and a write applies and is forgotten. After the correction,
and D later, a delayed attempt of it looks exactly like a new write. The store must remember the write
itself, or refuse its date, or risk a second application. With bounded memory it cannot remember all,
because it does not know that its clock is wrong while it forgets. So the design remembers as many as
it can, and beyond that gives up availability, not safety.

## Options
Only the last one was built.

| Option | Verdict |
| --- | --- |
| Cap the horizon at the store's clock | Useless if that clock is the wrong one. |
| Lower the horizon when it is in the future | A store cannot tell a correction from a clock that was wrongly set back, and then applies a delayed attempt twice. Used only once, for a stored horizon, which has no other information. |
| Spans of forgotten times instead of one horizon | Writes resume at once, but even one wrong put causes an outage when its date arrives. |
| Keep future records until their date | Pins memory, and a reused request ID gets a result from hours ago. |
| Advance the horizon by monotonic time only | It never catches up after a downtime, and is wrong for good after a first boot with a wrong clock. |
| **Spans, and digests of the writes that continue no span** | Exact for 65,536 writes, 1 MiB. Under steady load it is one span, and costs one comparison per write. |

Details that mattered:
- A batch mixes writes from right and wrong clocks, and a section has only its highest time. A jump of
  over 60 s now ends the section, so the record format is unchanged.
- A span that grows by any write within 30 s of it can be led into the future in steps. It grows only
  by writes that the store's own clock calls past.
- A listed write must not join a span merely because the span has come near, or the whole future run
  would follow it.
- Eviction used to wait up to 2 minutes for a future record, and held back all later ones. It now waits
  only for a time inside the window.

## `request_id` without `first_sent_at`
The cache dated such a write on arrival, so an attempt that waited in a paused cache was new. It is now
refused, also by the Go client. `zephyr put --request-id` is meant to be repeated from a shell, so it
dates the write 25 s back: a repetition after up to 30 s then expires before the first record does.

## Other uses of the wall clock
| Use | Finding |
| --- | --- |
| Expiry of a manual split | It was stored, so a wrong clock prolonged or ended it. It now runs on the controller's uptime. |
| Boot epoch | It was the larger of the clock and the last epoch plus 1. After one boot in the future it only counted, and a restored disk repeated a lost number. It now rises by a random step. |
| Range ID epoch | A counter. |
| Witness lease | In memory, and it also needs the boot clock. |
| Clock offsets, proposal rounds | In memory, and replaced by the next reading. |
| `modified_at`, events, the time of a failed verification | Shown, and never compared by the service. |
