# Differing `--witness-lease` values gave stale reads

Found by an independent model-run test of the operator's procedures.

With a lease of 10 s on the controller's store and 1 s on the others, a cache that was cut off with two witnesses served
an overwritten object for 6 to 7 s after the controller had changed. The new controller waited out its own lease duration,
and not that of its predecessor.

The membership record now holds the longest lease that may still be running. A controller raises it before its first
grant, waits by it, and lowers it to its own duration once the earlier leases have run out. That costs one commit when
the value changes.

`TestScriptControllerWaitsOutTheLongerLeasesOfItsPredecessor` shows it, with the mutant
`controller-waits-only-for-its-own-leases`. Since [the fix for stopped clocks](stopped-clocks.md), the case also needs
an operator who removes one of the two witnesses. With that step added, the released binary gave 112 stale gets on real
processes, and the fixed one none.
