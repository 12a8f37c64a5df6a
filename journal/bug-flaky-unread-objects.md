# A test of unread replies asserted speed under the race detector

Found when `TestClientsCannotExhaustNodes/unread_native_objects` failed once under `-race` on a loaded machine.

## How it showed

The healthy client's put took 2.3 to 4.8 s in passing runs, and its timeout was 5 s.

## Cause

The other clients send 120,000 gets, of which about 7,700 are answered with 8 KB each. Under the race detector that is over 4 s of CPU time, 57% of it inside the detector. An iteration of the cache's loop then takes 0.3 to 0.8 s, a put needs two or three, and each attempt ends after 0.9 s. So the put succeeds when the burst is over, and the test compared that CPU time with 5 s.

## Wrong guess

Reading the clients with queued input last, and 4,096 of their messages per iteration, changed nothing: 2.6 to 4.8 s. Most of an iteration is the copying of replies to requests that were already admitted. The change was dropped.

## A fix that was undone

Under the race detector the healthy client got the timeout that detects a hang. A second reader judged that weaker, so the test has its 5 s again, with and without the detector. With the detector, on a loaded host, the slowest put and get together took 2.2 s in two runs. Without it they took 0.34 s. A machine that is over twice as slow can still fail the test.

It failed once more, in a full run beside other jobs. Side by side on four busy CPUs each, the slowest put and get then took 2.5 to 5.0 s, and 2.4 to 4.1 s on `ef00e46`. The cache used 6 to 8 s of CPU in both. So the margin is thin, and the cause is still there: one read admits over a thousand gets of a connection that has no room for their replies. Admitting fewer from such a connection has not been tried.
