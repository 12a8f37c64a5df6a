# Salvage skipped conditional writes and imports if range records were damaged

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** an independent model-run test of the salvage fixes.

**Symptom.** With one flipped bit in the descriptors or the applied positions, and an intact log, the result lacked every conditional write and imported object since the last flush. The span was listed.

**Cause.** Such a log was replayed like one with a lost entry, after which nearly no condition has a known outcome.

**Fix.** If the log continues the state without a gap, the replay decides conditions as for an intact disk. An applied record has the exact version counter. A descriptor gives an interval that starts at the highest stored version, under the [assumption about `if_version`](salvage-drops-decidable-writes.md). Counters follow splits and merges. The log of a merged range is no longer reached through the split that created it.

**Imports** stayed open at first, although the third release had kept them. With real processes, one flipped bit cost all 4,980 objects of an import. The records that an entry creates depend on the range's import history, which now follows the counter through imports, deletes, splits and merges. It is stored with the descriptor. If that is lost, salvage rebuilds it from the whole log, stored entries included. A restore's records keep their versions, and its marker raises the counters.

A throwaway, model-written fuzzer compared damaged disks with intact ones after random histories. It found three more causes, which are fixed:

| Loss | Cause |
| --- | --- |
| All conditional writes | An empty range, or a disk with two kinds of damaged records, got no counter. |
| The writes before a repeated import | An equal object of an earlier round counted as proof that the state included the entry. |
| A conditional put after a conditional delete | Any delete that the state might include made its key unknown. Only a put before it does now. |

An independent model-run test of this fix found another. A client's put made the range refuse an upload, and salvage took it for a missed one, whose keys are unknown. So it skipped the 9,000 records that followed through the log. Such records now prove the refusal (`TestRefusedUploadHidesNoLoggedImport`).

**Rejected.** A draft skipped each `if_version` in a range without a stored version. With damaged positions, 30 of 500 histories then ended with an outdated object, and 8 without that rule. A lock's `if_absent` applied, and its release did not.

**What stays unknown.** The span is listed in each case.

| Lost | Unknown | Salvage |
| --- | --- | --- |
| Descriptors | Whether a client has deleted a key during the import, before the log begins. Both histories leave the same records and entries (`TestTwoHistoriesLeaveTheSameDiskWithoutDescriptors`). | Creates the object. The importer sends no key that was deleted when its run began, so that is nearly always right. |
| Positions | Whether an `if_version` names the logged put of its key, or an earlier object of which the disk has no trace. | Assumes the put. |
| Positions | Which of two logged puts an `if_version` names, or whether a put precedes a delete that the state includes. | Skips the write. |
| Descriptors, positions and tombstones | Whether a log belongs to a destroyed replica, whose keys are gone. | Skips [the conditional writes of absent keys](salvage-skips-conditions-without-any-range-record.md), and imported records whose key a client may have put. |
| A log frame | [Any key and version](salvage-drops-decidable-writes.md). | Skips conditional writes and imported records. |

A wrong assumption can shift the counter, and so change the outcome of later conditions. With lost descriptors, that left an outdated object in 8 of 3,000 random histories on six keys.

Since disk format 4, [each entry has its leader's counter](salvage-undoes-deletes-of-intact-disk.md), which shows the put that an `if_version` names.

**Cost.** None for an intact disk.

**Tests.** `TestSalvageDecidesConditionsWithoutOneKindOfRangeRecord`, `TestSalvageWithoutRangeRecordsHasLoggedImports`, and those in `internal/store/salvage/rangerecords_test.go`, which try every flush point of a history. `TestSalvageWithoutRangeRecordsRepeatsNoStoredWrite` expected a successful `if_absent` put to be missing, and now requires it.
