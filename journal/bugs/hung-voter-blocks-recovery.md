# A store with a hung disk blocked the recovery of its peers

**Found by** the project's own records, as a suspicion. A scripted scenario and real processes with delayed fsyncs then showed it.

**How it showed.** Two healthy stores of three served nothing after a restart, without a limit, and `status` named no wait. The third had

- a hung disk and an entry that only its memory had, or
- a disk that hung during its replay, before the split that creates the range.

**Cause.** The store answers requests for evidence from its memory, so it never counted as silent. In the first case its position became
the floor of its peers, which only it could have brought them to. In the second its answers left the range out.

**Fix.** A store that answers, but has been live for no store for 2 s, counts as silent where its answer would block the range. So it is
skipped on [the witnesses' proof](skip-without-proof.md), and otherwise `status` names it. That also covers a store that answers calls and
cannot exchange heartbeats.

**Rejected.** A hung store could simply stop answering. But its answer is often the only evidence, as after a restart of the witnesses.

**Can the answer mislead?** No case was found. Its unsynced entries and terms only raise the fence. Its descriptors and tombstones are of
committed entries. It keeps recording its peers' durable positions in memory.

**Cost.** None. If a witness knows of the entry, the range waits for an operator, as for [a dead leader](needless-evidence.md#a-wait-that-is-needed).
`zephyr remove` refuses a running store, so the process has to be stopped first, which `status` says.

**Tests.** `test/scenarios/hungvoter_test.go`.
