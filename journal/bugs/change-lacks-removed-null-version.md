# A suspended write removed a version, and no change had it

**Found by** an independent model-run test of the new calls.

**How it showed.** A key had a null version below a delete marker. The change of a suspended put lacked that version, so a quota never subtracted its size. Its garbage entry was not withheld either.

**Cause.** The change had only the object that was current. The version check replayed each change with the help of its request, and so knew what the change did not say.

**Fix.** From range version 6 on, that version is `previous` if the key had no current object, which is what the manual promised. Otherwise it is in the new field `removed_null_version`. Both withhold garbage.
A second change of the kind `DELETE_VERSION` would have needed no field, but a write stores exactly one change, and notifications would have reported a delete.

**Cost.** A change can have three objects. The previous release skips the field, so a restore needs no gate.

**Tests.** `TestChangeRetainsTheNullVersionThatItsWriteHasRemoved`, and `replayChange` in package versioncheck, which sees only the changes.
