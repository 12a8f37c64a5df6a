# A backup to a full destination exited with 4

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The exit code said that a condition did not hold and nothing had changed.

**Cause.** The store reported a failed write as `failed_precondition`, because the wire format had no other fitting code that the command does not retry.

**Fix.** Wire format 4 has a code for it, which the admin API returns as `aborted`. The command exits with 1.

**Test.** `TestBackupThatAStoreCannotWriteExitsWithOne`. `TestBackupToS3AndAnInterruptedRestore` required 4 for a refused write, and now requires 1.

**Cost.** A script that expected exit code 4 for a failed write now gets 1.
