# Damaged leaders were never repaired while every store had damage

**Found by** an independent model-run test of the storage engine.

**How it showed.** Three stores each had a flipped bit in another range, and each led the range of its bit. No repair started, and `verify` kept failing.

**Cause.** Only a follower is repaired, and a leader handed off only to a store without any fault.

**Fix.** A leader whose own keys are damaged falls back to any follower that has the log.

**Cost.** If all replicas of a range are damaged, its leadership keeps moving between them.

**Test.** `TestDamagedLeaderIsRepairedWithoutAHealthySuccessor`. A first version damaged three stores, and passed without the fix: one file covered all three ranges.
