# A restore into an emptied cluster repeated versions

**Found by** an independent model-run review, by reading the code. The test found two more ways.

**Symptom.** After clients had deleted every object, a repeated restore created them all again, with the versions that they had before. So did the restore of a later backup after an interrupted one. And a cluster in which a client had put and deleted a key accepted a backup with the same version of that key, so a stale `if_version` could match another object.

**Cause.** The command asked whether the cluster was empty. Restored objects keep their versions, so the right question is whether it has ever had an object.

**Fix.** A range qualifies if its version counter is 0, or if only a restore's marker has raised it and nothing was loaded. Otherwise it must belong to the interrupted restore that the command continues, which knows its deletes. No new state is stored.

**Cost.** A test put into a new cluster now rules out a restore into it, even after its delete. Ranges do not remember deleted keys, so the command cannot tell whether the backup has that key.

**Test.** `TestRestoreReusesNoVersionOfAnEmptiedCluster`.
