# Two more paths deleted the last copy of a lost write

**Found by** a model-run check of [what a store deletes](../destructive-actions-in-stores.md), by reading.

**How it showed.** A removed store returns with [the only copy of an acknowledged write](last-copy-deleted-silently.md). It deleted that copy in two cases:

1. The store had raised the alert, and was then quarantined for a damaged file. It rejoined empty, the alert ended, and it deleted the quarantined data.
2. The range added the store again, and a Raft message for the new learner arrived before any evidence or removal. No alert was raised.

**Cause.** In the first case the divergence was known only in memory, and full replication counted as proof that the old data was replaced. In the second,
a later replica ID counted as that proof. It shows that the old replica is obsolete, but only a descriptor can show that it has diverged.

**Fix.** A replica that diverges leaves an empty file in its incarnation's directory. The store never deletes such a directory, and its alert counts these files
in quarantined ones. A Raft message no longer destroys a replica. The store asks for the snapshot, whose install checks the descriptor, as it already did for
[an uncommitted split](split-last-copy.md).

Refusing the quarantine while a replica is diverged was rejected on paper. Most damage is found at boot, before any replica runs.

A model-run test then found that `status` called such a cell healthy. A store now reports these replicas in an optional field, and `status` prints a `FAULT` line
while the store is a running member. One that stays retired has only the alert.

On real processes, a drain added a returned store to its old range again. It stayed a learner, and a salvage of its disk restored the lost write.

**Limit.** A store that is damaged before it has noticed the divergence counts as a lost disk, and deletes its data like any other. With the removal
and the rollback, that range has then lost two of three disks. If the file cannot be created, the store logs an error and tries again after its next boot.

**Cost.** The operator deletes such a directory, and restarts the store to end the alert. A store that is added again keeps the old replica's keys until
the install or the controller's removal, unless [the disk lacks the space for both](../destructive-actions-in-stores.md).

**Tests.** `TestQuarantineKeepsCommittedEntriesThatTheirRangeLost` and `TestStoreThatIsAddedAgainKeepsCommittedEntriesThatItsRangeLost`.
