# A majority did not serve because one of its voters was absent

**Found by** the project's own records. An independent model-run test of histories found the form with one failing machine.

## One failing machine: fixed

Leader A lost its link to C for 5 s, and then died. B and C elected no leader, because A had recorded C as absent from
its own view alone. Heartbeats now list the sender's live peers, and a store counts as down only while no peer reaches it.

The cost is four bytes per peer and heartbeat. `TestBrokenLinkOfAFailingLeaderDisablesNoVoter` shows it, and
`TestRandomFaultsOfOneStore` requires that one failing store needs no operator.

## Two stores in turn: open

C is down for 5 s. Then B goes down and C returns. A and C wait for B, or for `zephyr remove`, which `status` names.
`TestKnownBugReturnedAbsentVoterFormsNoMajority` shows it.

If B's witness is down with it, one of two waits is needed. Suppose that machines A and C may commit:

1. They commit a write. A's disk loses it, C goes down, and B returns.
2. C never returned. A restarts, and B returns.

Machines A and B are in the same state in both cases. Serving in the second loses a write in the first. So either a
returned voter waits, or every restart beside a long-dead machine does. The second is far more common.

If only B's store is down, a fix seems possible. A would record that C counts again, and wait until all three witnesses
have synced a durable position of A beyond that record. In exchange, every restart beside an absent voter would need two
witnesses that still have their disks. It was designed and not built: it adds a wait to the common case, and a mistake in it
loses writes.

Replacing absences by [the witnesses' proof](bug-skip-without-proof.md) was rejected on paper. A reboot of machine A beside
a dead machine C leaves one witness with its memory, which proves nothing.
