# A partial backup with older spans passed as complete

**Found by** an independent model-run review, by reading the code.

**Symptom.** `backup --allow-partial` skipped an unavailable range, and kept that span from the previous backup. `restore` loaded the result without `--allow-partial`, although it lacked every write to that span since. With `--keep`, such backups also displaced the last complete one.

**Cause.** Both commands counted only missing spans and those with known gaps as losses.

**Fix.** One function, `Summary.checkCompleteness`, decides for both. A span that this backup has not compared with its source is a loss too. Its error names each kind of loss, so an operator sees whether anything is missing altogether.

**Rejected.** A salvage follows a partial backup of the other cells, and their spans are then older too. Exempting them would have spared that procedure the flag. But the manifest cannot show that clients were stopped in between, or that the previous backup is not last night's.

**Tests.** `TestBackupWithOlderSpansIsIncomplete`. `TestSalvagedDiskCompletesTheBackupOfTheOtherCell` restored without the flag, and now requires the refusal first.
