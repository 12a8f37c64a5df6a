# A leader with long pauses or recurring delays kept its ranges

## How it showed

An independent model-run test of client histories saw a machine that paused for 400 ms at a time keep its leaderships. On real processes, a store that ran for 100 ms between such pauses still led 5 of 13 ranges after 50 s, although one that is paused most of the time must hand off. So did a store whose link delayed messages by 200 ms for 50 ms of every 600. Neither stopped a range: they cost latency.

## Cause

The failure timeout adapts to pauses of up to 700 ms. And a store counted as slow only if three ticks in a row were late, or if its last round trips were long in most heartbeat intervals. Both look normal between two stalls.

## Fix

A store keeps a balance of the time that it was paused against the time that it ran, and is slow once the pauses lead by 2 s.

A heartbeat also carries the highest lag since the previous one, because delayed messages arrive in a burst whose last has little lag. A path is slow if its delays keep recurring within 1.5 s, and a store if most of its paths are. Samples from just after a pause of either end do not count, so a busy host does not look like a bad network.

Both stores above now lead nothing. 25 s of the main workload, at 120,000 arrivals per second with the generator and all nodes on three cores, caused no hand-off.

## Wrong guesses

Counting every interval with a delay moved a leader after a single delay of 500 ms. Only the start of a delay counts now.

On 11 of 40 seeds, no heartbeat met a delay: an idle store ticks every 150 ms, and the delays came every 600. The first entries after an idle period now take a heartbeat along.

A pause first counted with at most 700 ms. A model-run test of the fix paused a store for 2 s of every 3, and it kept getting leaderships back.

## Cost

One more field in a heartbeat, and one more heartbeat when a store resumes writing to a peer. A store keeps its ranges if its delays are rarer, or if it is paused less than half of the time. Ticks hide up to 50 ms of each pause, so one that is paused for 120 ms of every 200 keeps them too, as `TestBusyHostCausesNoElection` requires.

## Tests

`TestLeaderWithLongPausesHandsOffOnlyIfTheyTakeMostOfTheTime`, `TestStoreThatIsPausedForTwoOfThreeSecondsAcceptsNoLeadership` and `TestLeaderWithIntermittentDelaysHandsOff`.
