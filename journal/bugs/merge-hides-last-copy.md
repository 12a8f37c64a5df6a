# A merge hid the last copy of a lost write

**Found by** the project's own records. An independent model-run test of disaster recovery showed it on real processes.

**How it showed.** A removed store returned with [the only copy of an acknowledged write](last-copy-deleted-silently.md). Its range had meanwhile merged into
its left neighbour, and the store deleted the replica without an alert.

**Cause.** The positions of a range's skips ended with its descriptor. And a retired store got a descriptor only from former voters that still had the range.

**Fix.** A merge keeps the absorbed range's ID, first key and skips, and a split passes them to the part with that key. The controller's answer to a retired
store has the ranges that now cover its replicas.

Keeping every replica that cannot be compared was rejected. Each store that is down during a merge would raise the alert.

**Limits.** A descriptor keeps 16 absorbed ranges, and only from version 6 on. The controller knows no range of another cell. A store that is
damaged before it has compared its replicas counts as a lost disk.

**Cost.** A descriptor grows only by the merge of a range that has skipped a voter.

**Test.** `TestReplacedStoreKeepsCommittedEntriesOfARangeThatHasMerged`.
