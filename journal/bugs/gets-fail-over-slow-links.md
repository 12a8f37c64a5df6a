# No get succeeded over slow links

**Found by** `TestRandomFaultsThatLast`, in its first hundred seeds.

**How it showed.** With round trips of 400 to 800 ms, writes succeeded and gets failed for as long as the links stayed slow.

**Cause.** A cache gave a check 250 ms, and a fetch with a barrier or ReadIndex 250 or 500 ms, including the round trip. It discarded every answer of the witnesses, fell back to ReadIndex, and lost that answer too.

**Fix.** Those calls also wait for twice the extra delay that the connection has learned from its replies. That is 0 for a prompt node.

**Wrong guess.** The first fix covered only the fetches. Gets then still failed above 325 ms, because a failed check and a ReadIndex exceed the 900 ms of a client's attempt.

**Cost.** If a node that was slow goes silent, a read that cannot be hedged waits up to 1.2 s longer before it falls back.

**Test.** `TestGetsSucceedOverSlowLinks`. The simulated network is the only evidence, because the development machine cannot delay packets in the kernel.

## What remains

From about 700 ms on every link, gets fail again. A lease takes two round trips, which exceeds the heartbeat's timeout of 1.5 s. Without leases each get needs ReadIndex, which also takes two, and a cache gives a read 1 s.
A slow machine has the same effect once a second one is down, because every quorum then includes it. Longer limits would delay each failover and keep stalled reads in memory, for a network on which a cell is not usable anyway, so they were not tried.
`TestKnownBugCellServesNoGetWhileAllItsLinksAreVerySlow` shows it.
