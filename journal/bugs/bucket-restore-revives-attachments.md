# A bucket's restore revived the intent of a committed upload, and undid early deletes

**Found by** independent model-run tests of backups.

**How it showed.** An upload committed while the command restored attachments. Its intent then existed again, and the sweep freed the bytes of the live
object. A key that a client put and deleted in that phase got the backup's object.

**Cause.** The command checked once that the bucket was empty, and opened its span only after the attachments.

**Fix.** The span is opened before any change. Each attachment is written only if its key has no version. That alone would revive an intent that a sweeper has
deleted, so the attachments are an import of their own, whose span also records the deletes of attachments. A resumed run thus continues with them, where it used to leave all out.

**Cost.** Attachments need cluster version 6, and a copy in `--temp-dir`.

Reading the attachments first also fixed a second find: the command had changed the cluster before it met a damaged file that had only attachments. It now reads all five keyspaces first.

**Tests.** `TestBucketRestoreUndoesNoWriteBesideItsAttachments` and `TestBucketRestoreVerifiesEveryFileBeforeItsFirstChange`.
