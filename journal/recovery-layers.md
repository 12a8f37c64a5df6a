# Which recovery layers a small cell still needs

## The problem

[Position holders](position-holders.md) made most of the six recovery layers idle in a cell of six machines. A review asked to delete those that no
cell needs any more. A smaller cell has no holders, and neither has a cell with five replicas or one of cluster version 4.

## The result

Each layer still prevents a lost write or a wait in a small cell, so none was deleted. The mutant removes the layer, and a test catches each one.

| Layer | Without it | Mutant |
| --- | --- | --- |
| Evidence from every voter | A and B commit a write. B's disk loses it while A is paused, and B and C elect a leader. The write is lost. | `replica-needs-no-evidence` |
| Absences | C has been dead for a day, and B restarts. The range waits for an operator. With three machines nothing can replace C, so every restart is like that. | `no-voter-is-absent` |
| The witnesses' proof | The stores A and B crash within 5 s, as one bad request can make them, and only B returns. The range waits for an operator. | `silent-voter-is-never-skipped` |
| Skipped terms and held votes | After such a skip, the silent voter and the others can each elect a leader for the same term. | `skip-leaves-out-no-term`, `vote-after-skip-counts-at-once` |
| Disk verification | All stores are restored from one image, and serve overwritten objects. Holders do not replace it: they are rolled back too. | `witnesses-are-not-awaited` |
| The recovery list | The stores that `zephyr recover` has given up restart, elect a leader and serve the old range. This applies to large cells too. | `booted-store-needs-no-controller` |

The proof with its skipped terms and held votes is the weakest case. It protects no write, and it needs witnesses that have kept their memory. With a witness on each of three
machines, it therefore helps when processes fail, and not when machines do. Deleting it would remove over 300 lines and the hardest argument in the package, and
would turn a documented wait of 3 s into a call for the operator. It stays for that reason, and because a cell of version 4 may be in the middle of a skip when it is upgraded.

## A second reading of the necessary waits

A model-run review checked the four arguments of [the manual](../docs/recovery.md#waits-that-are-necessary). The manual had claimed of all four that no design can end them.

| Wait | Verdict |
| --- | --- |
| One of three machines stays down after a power loss. | It holds for every design that commits on two machines and tolerates one machine's old disks. Witnesses with a log would not help, because B's witness is rolled back with B. |
| A machine restarts within 5 s of another's loss. | Some such window is necessary, but 5 s is not. It ends when the absence commits, which could be about 0.5 s after the loss. Each pause of 0.5 s would then start the next row's risk. |
| One store is down for 5 s, a second goes down, and the first returns. | It holds as a choice between two waits. The running voter cannot tell a restart of its peer from a rollback after a commit with the absent voter. If only stores fail, the argument also needs two old disks of witnesses. |
| All stores restart just after a drain of half of the witnesses. | It holds only because a finished drain can be cancelled. A drain that ended with the witness's removal would have no such wait. |

**The second and third are one theorem.** Let A fall silent, and take any later time t. In history R, B reboots at t and A never returns. In history T, C is cut off at t and A returns.
Suppose that a design commits a write in T. Continue T: A goes down, B reboots with its disk of time t, and C is connected again. C has heard nothing since t, and B has the disk that it has in R,
so they act as in R. If they serve, the write is lost, with one old disk and one silent machine. So for each t, every design waits in R or in T. At t = 0, T is a single failure and must serve, so R waits.
Zephyr waits in R before the absence commits, and in T afterwards. It waits in both only while that entry is in flight. `TestEitherARebootOrAReturnWaitsAfterTheLossOfAMachine` runs R and the continued T for three values of t.
The 5 s are a choice, but no other value removes a wait without adding one for the same t.

The fourth is no necessity, and is now a known issue. Ending a witness's drain with its removal would change what `drain --cancel` does in the released versions.

## Next: four and five machines

[The known issue](../docs/known-issues.md#a-user-range-waits-although-a-majority-runs) could be ended by three holders in place of five. Two of three
still share a holder with every other two, and that holder's disk is current if the store's own is the one old disk. It was not built, because it costs availability elsewhere.
With four or five machines in three zones, some store has two of its three holders in one zone, and its ranges would stop with that zone, which today they survive.
It would suit only a cell without zones, and there a range with one voter down would stop if two holders were down.

The controller's record of [a cancelled absence](bugs/absent-voter.md#a-larger-cell-designed-and-not-built) was not built either. It has no rule yet for deleting a record, and no model.
