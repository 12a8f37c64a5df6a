# A restarted cell had no route to a range that had left it while the root was down

Found by an independent model-run test with three cells.

**Symptom.** While the root range had no majority, `split --cell` timed out, although the range had migrated. After a rolling
restart of the source cell, its caches were ready and failed every request for that range.

**Cause.** The directory still assigned the keys to the source. Only a route in the memory of its controller and caches said
where they had gone. The command, too, waited for the directory.

**Fix.** The source already commits each migration before it starts, and keeps the record until the directory has it. A later
controller now asks the record's target for every route of that span that it lacks, and passes them to its caches. The command
asks the target cell itself once the directory has lagged for 2 s.

**Rejected.** Refusing migrations while the root is down would leave those that are in progress when it fails. Also replacing the
route of an outdated local replica failed two tests of `recover`, which needs that route if the target cell is lost.

**Test.** `TestRestartedCellFindsARangeThatLeftWhileTheRootWasDown`, with the mutant `migration-is-known-only-to-the-root`.
