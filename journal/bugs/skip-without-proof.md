# A silent voter was skipped without proof

**Found by** the project's own records, which listed it as an exception to the guarantees. An independent
model-run test of recovery showed it on real processes, and found two wider forms.

## How it showed

Stores S and A commit a write while C lags. A's disk loses its last milliseconds, and S stays away. After
`--dead-timeout`, A and C went on without the write:

- in a user range, if the witnesses had restarted, or if two of them had and answered before the third;
- in a system range or for a change of voters, with all witnesses running.

A cell whose stores were all rolled back also served old data if its witnesses booted last.

## Cause

Missing information counted as consent. A witness that had forgotten, or had never been told, did not veto the
skip. A refused connection counted as having asked a witness for the store's durable position.

## Fix

A silent voter is skipped only on proof, or after `zephyr remove`. [The package](../../internal/store/recovery/doc.go)
describes the proof. With it, the skip comes after 2 s instead of 30 s. A store admits no replica until a witness, or
a store that has passed this check, has shown it a durable position.

## Wrong guesses

| Guess | What showed it wrong |
| --- | --- |
| Two running witnesses that know of no later entry are a proof. | On paper. S may be alive with A's forgotten acknowledgement, and reach the witnesses after their answer. The 30 s had hidden that. Hence the sessions. |
| Clearing the leader's match indexes at a new session is enough. | On paper. A paused leader still has the acknowledgement in its socket. Appends now carry a round that responses echo. |
| A witness with its memory has every entry that two witnesses have. | On paper. Two that were revoked while cut off have missed writes. Hence the confirmed lease. |
| A user range can always get that confirmation. | `TestScriptReplicaWithOutdatedDescriptorVotes`, whose system range has no majority. Three witnesses now need none, and an entry whose three witnesses are all revoked needs every voter. |
| A system range can wait for two witnesses, like a user range. | Built, and `TestScriptSuspendedControllerGrantsNoOutdatedLease` hung: with one store and two witnesses cut off, the controller could not commit their revocation. It now waits for one, so its proof takes all three. |
| A rolled-back cell should wait for two witnesses. | Built. Four of 600 seeds then needed an operator, and a cell that restarted with two witnesses away hung, so it was undone. That was the wrong guess: [the wait is needed](outdated-witness.md). |
| Adopting the highest term of the answers is enough. | On paper. S may have led a later term with A's forgotten vote. |

## Why the proof does not survive a power loss

A witness could sync its positions, or a mark that a range is quiet. The result is no proof. Take three machines, each with one disk for a store and a witness:

1. Machine 3 loses power first. Machines 1 and 2 commit a write. Then they lose power, disk 2 drops its last
   milliseconds, and machine 1 stays down.
2. The same without the write.

Disks 2 and 3 are byte for byte the same in both cases, whatever the witnesses sync. Serving in the second case loses
an acknowledged write in the first, with one faulty disk. Witnesses on disks of their own, all three of which return,
would help a user range. They would not help a system range, whose entry may be on one witness only, and a cell
that restarts serves nothing without its system range.

A second review came to the same result. For the system range, the one witness that has an entry and one store would only have to drop
their last writes, which the guarantees allow today. A mark for quiet ranges helps only a cell in which no range was being written.

A prototype confirmed this in the simulation. Its witnesses synced each position and baseline before they acknowledged it, which is the most that a
mark could record, and loaded them at boot. In each run all nodes stopped, the first store stayed down, and the second machine's disk was intact or lost its last write:

| The proof takes | Down for good | Intact disk | The disk lost a Put | The disk lost a drain order that only its witness had |
| --- | --- | --- | --- | --- |
| three witnesses | the store | serves | waits | **serves without it** |
| three witnesses | the store and its witness | waits | waits | waits |
| two witnesses | the store, with or without its witness | serves | **serves the old value** | **serves without it** |

So every variant that brings a cell back by itself loses an acknowledged entry to one faulty disk. The first row would be safe if a system range
waited for two witnesses, which hangs the cell as the table above says. It would also put a witness's fsync into every write, and help no cell that
has lost a machine. The prototype was dropped. `TestPowerLossWithALostMachineWaitsForIt` runs the two cases above.

## Forgotten elections

A replica that skips a voter leaves out 1,024 terms. That was assumed to be enough, [and was not](forgotten-vote-after-skip.md).

## Cost

- These now wait for the silent store or `zephyr remove`, where they waited 30 s: a power loss after which one
  store stays down, and the restart of a store of a system range within 5 s of the loss of a machine that had another of
  its stores and one of its witnesses. `status` names the store and the command.
- While a voter is down and not yet recorded as absent, a new leader of a user range serves no read before two witnesses
  have answered or are revoked, and a system range commits nothing without one witness.
- After a restart of all stores, the cell waits for a majority of its witnesses.
- Each new leadership, and each restart of a witness, costs one ReadIndex round per range.
- The wire format has changed, and the descriptor of a system range names three witnesses.

## Tests

`test/scenarios/proof_test.go`, and the mutants in `test/simulation/recoverymutants_test.go`.
