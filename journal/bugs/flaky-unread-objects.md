# Clients that read no replies stalled the others on a slow cache

Found when `TestClientsCannotExhaustNodes/unread_native_objects` failed under `-race`: twice on a loaded machine, and then in CI.

## How it showed

Sixty clients each send 2,000 gets of an 8 KB object and read nothing. A healthy client's put and get took 0.34 s beside them, and 2.2 to 5.0 s under the race detector. With the instrumented cache on one CPU that two busy loops share, the put missed its 5 s, as it had in CI.

## Cause

An iteration of the cache's loop took 0.3 to 1 s. A put needs two or three iterations, and each attempt ends after 0.9 s, so none succeeded until the burst was over. Two things made the iterations long.

- Input was bounded in bytes per iteration, which allowed 40,000 short requests, whatever they cost.
- Every reply for a full socket was encrypted at once and appended to one buffer, which doubled up to several megabytes before its connection was evicted. The burst caused 400,000 page faults.

## Wrong guesses

- That the test was wrong. It got a longer timeout under the detector, a second reader judged that weaker, and the change was undone. The test is unchanged.
- That the order of reading mattered. Reading busy clients last, and 4,096 of their messages per iteration, left 2.6 to 4.8 s.
- That bounding the input by time would do. Alone it left 3.0 s: thousands of gets wait for one fetch whose size is not known yet, and are then answered in one iteration. That version also held back the input of a client with unread replies, which kept such a client from being evicted.

## Fix

A backlog keeps plaintext in chunks of 32 KB, and encrypts a chunk when the socket has accepted all before it. Alone, that gave 2.1 s.

Once an iteration is 30 ms old, each client's stream delivers eight more messages, and the rest of what was read waits for the next iteration. A cache lowers its request limit when its ticks are 20 ms late, so a flood is still shed rather than queued.

With both, the slowest put and get together took 0.06 s without the detector and 1.1 s with it. On the shared CPU they took 2.1 and 3.3 s, and each has 5 s. These are single runs on a loaded host.

## Cost

A client's stream costs one reading of the clock per eight messages. A backlog leaves in one system call per 32 KB rather than one per iteration.

## Tests

`TestExpensiveRequestsYieldToOtherClients` and `TestUnreadRepliesAreStoredOnceAndArriveInOrder` each fail without their half of the fix.
