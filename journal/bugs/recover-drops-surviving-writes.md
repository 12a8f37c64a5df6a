# `recover` dropped writes that had survived

## How it showed

An independent model-run test of the operator's procedures restarted the store of the planned replica while the prompt waited. The range was rebuilt from another, and 50 puts were gone. In a second case the last acknowledged put was lost although the survivor had synced it.

## Cause

The confirmation did not carry the plan, and a survivor that did not answer was skipped. The recovery used only the applied state, and a follower learns of a commit only with the next message.

## Fix

The confirmation carries `plan_id`, which names the store and position. The controller plans nothing while a store of the cell is suspect. It ranks the survivors by the ends of their logs, and the chosen one applies its log up to the first uncommitted split, merge or move.

## Cost

A write whose outcome was unknown can take effect at the recovery. The command waits for a restarting store, at most for the dead timeout.

## Tests

`TestRecoverUsesOnlyTheConfirmedReplica` and `TestRecoverKeepsTheWritesInTheLogOfTheSurvivor`, and the mutant `recovery-drops-the-log`.
