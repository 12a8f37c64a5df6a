# Three stopped clocks gave stale reads

Known from the design, and documented as an exception to the guarantees. Only the simulation can stop a clock, and it
spared exactly this case.

## How it showed

A cache and two witnesses are suspended, and wake cut off from the controller. Their leases have not run out by their
own clocks. The controller has revoked both witnesses meanwhile, so writes have committed with the third alone, and the
cache serves overwritten objects.

## Cause

The controller took the end of its own wait as proof that the leases had ended. It did so twice: for a witness, and for
the registration of a silent cache, after which a revocation counted as confirmed by all caches.

## Fix

A stale read needs two revoked witnesses that answer one cache. Each registration now records the one witness that was
revoked on time alone while that cache was silent. A second waits until one of the three confirms, until one's address
refuses connections or has another process, or for `zephyr remove`. The last two count only after the leases, so a wrong
removal or a rejecting firewall is no worse than the old rule. Witnesses report the version of their list of
registrations, and a silent cache stays registered while two of them may not have heard of its expiry.

A single flag per cell would have been simpler. But a witness that lost its power together with a cache would have set it
for good, and every later revocation beside a silent cache would have needed an operator.

## Cost

While two witnesses of a range and a cache are all silent, its writes wait without a limit, where they resumed after 14 s.
`status` prints a `WAITING:` line with the command that ends the wait. Killed processes on running machines cost nothing
new. Seven scripted tests and one fault of the promise check expected writes to resume in that state. They now let an operator remove one witness, and keep
all their assertions.

One wait was needless, and [has been removed](needless-waits-in-status.md). The promise check met it in one of eight runs: a cache of another cell had restarted and
not registered again, so its address answered, and nothing showed that the process was new. A ping has no incarnation.
The check excused that case until the fix, and no longer does.

## Tests

`TestScriptThreeStoppedClocksServeNoStaleValue` and `TestScriptExitOfOneLeaseHolderEndsTheWait`, with the mutants
`second-witness-is-revoked-on-time` and `registration-is-removed-on-time`. The random simulation now suspends any nodes.
