# The cost of an idle store

## Problem
A store with 10,000 idle replicas should use under 2% of a core. It used as much with one range as
with 10,000, so the cost was wake-ups and not replicas.

## Attempts
`TestScaleIdleReplicas`, 3 stores, one run each of 10 s, on 6 cores that other jobs kept busy.

| version | store, 1 range | store, 10,000 | controller's store, 1 range | controller's store, 10,000 |
| --- | --- | --- | --- | --- |
| first | 1.7% | 1.5 to 1.6% | 2.4% | 2.3% |
| a ReadIndex round does not postpone quiescence | 1.7 to 1.8% | 1.7% | 2.3% | 2.5% |
| and three ticks per wake-up while idle | 1.3 to 1.4% | 1.4% | 1.8% | 2.0% |

The first guess was wrong: lease renewals do wake the system range four times a second, but
shortening that gained nothing measurable by itself. It stays because ticks coalesce only while no
range is awake.

A slower peer heartbeat would gain more, and was not tried because it delays failure detection.
With coalesced ticks a silent peer is suspected after 550 to 700 ms instead of 650 to 700 ms.

## A system call that woke the runtime
Delaying TCP acknowledgements added a `setsockopt` to most heartbeats. Go treated it as a blocking call and woke its monitor thread, which then polls for a while.
Three idle clusters ran side by side on a busy host, three times for 20 s. The figures are the means of their stores.

| version | thread wake-ups per second | CPU |
| --- | --- | --- |
| before the option (`0142997`) | 303, 293, 269 | 2.7, 3.6, 3.4% |
| with it (`9169022`) | 371, 367, 326 | 3.0, 4.1, 3.5% |
| as a raw system call | 289, 302, 284 | 2.6, 3.5, 3.4% |
