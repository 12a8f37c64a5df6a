package simulation

import "slices"

func init() { mutants = append(mutants, attachmentMutants...) }

// attachmentMutants remove the rules of attachments, of scans and of writes without versioning.
var attachmentMutants = []mutant{
	{"attachments-are-not-in-backups", simulationPackage, replace("base/keys", `End: UserEnd + "u", IsBackedUp: true`, `End: UserEnd + "u"`)},
	{"attachments-are-not-in-snapshots", simulationPackage, replace("store/apply",
		"remainingSpans: GetSpans(state.Range)", "remainingSpans: GetSpans(state.Range)[:min(4, len(GetSpans(state.Range)))]")},
	{"attachments-do-not-fail-a-put", simulationPackage, replace("store/writeop", "!e.checkAttachments(write.Arguments, result)", "false")},
	{"attachments-ignore-revision", simulationPackage, replace("store/writeop", "a.IfRevision != 0 && a.IfRevision != keys.GetVersion(previous)", "false")},
	{"attachments-are-dropped-by-a-marker", simulationPackage, replace("store/writeop", "e.changeAttachments((*wire.Write)(d), marker.Version)", "")},
	{"attachments-share-a-garbage-entry", simulationPackage, replace("store/writeop", "e.arena, e.takeVersion(), modifiedUnixNanoseconds", "e.arena, keys.GetVersion(removed), modifiedUnixNanoseconds")},
	{"attachments-free-the-location-of-the-object", statePackage, replace("store/writeop", "bytes.Equal(location, keys.GetLocation(write.Body)) || ", "")},
	{"attachments-free-a-location-that-one-keeps", statePackage, replace("store/writeop", "return bytes.Equal(a.Location, location)", "return a == nil")},
	{"attachments-have-no-limit", statePackage, replace("store/writeop", "e.countNextAttachments(arguments) > keys.MaxAttachmentsPerKey", "false")},
	{"attachments-page-repeats-a-prefix", statePackage, replace("store/apply", "storage.GetMaxKey(key, scan.skipUntil)", "key")},
	{"attachments-are-written-during-restore", scenariosPackage, replace("store/writeop", "c.ReadsHistory || c.ReadsAttachments", "c.ReadsHistory")},

	{"scans-ignore-range-end", simulationPackage, replace("store/apply", "(selection.EndKey), rangeEnd)", "(selection.EndKey), []byte(keys.UserEnd))")},
	{"scans-forget-the-noncurrent-time", statePackage, replace("store/apply", "switch len(suffix) {", "switch 0 * len(suffix) {")},
	{"scans-keep-the-time-across-a-promotion", statePackage, replace("store/apply", "{Version: survivor})) > 0", "{Version: survivor})) >= 0")},
	{"scans-resume-before-a-promoted-object", statePackage, replace("store/apply", "passedVersion == 0 || nextVersion < passedVersion", "true")},

	{"unversioned-write-replaces-only-version", simulationPackage, replace("store/writeop", " || keys.DecodeVersionFields(e.Previous).IsVersioned", "")},
	{"unversioned-write-ignores-head", simulationPackage, replace("store/writeop", "keys.DecodeHistoryHead(e.HistoryHead) != keys.HistoryHead{} || ", "")},
	{"unversioned-write-passes-after-split", statePackage, replace("store/apply", "versioned.Restrict(GetSpan(d))", "nil")},
	{"unversioned-write-passes-after-merge", scenariosPackage, replace("store/apply", "Union(absorbed.VersionedBounds)", "Union(nil)")},
	{"versioned-bounds-end-with-boot", statePackage, replace("store/apply", "value = appendBytesField(value, versionedBoundField, bound)", "_ = bound")},
	{"unversioned-write-passes-after-restart", statePackage, slices.Concat(
		replace("store/apply", "value = appendBytesField(value, versionedBoundField, bound)", "_ = bound"),
		replace("store/apply", "state.VersionedBounds = [][]byte{[]byte(keys.UserStart), []byte(keys.UserEnd)}", "_ = keys.UserStart"))},
	{"unversioned-write-passes-after-recovery", scenariosPackage, replace("store", "VersionedBounds: r.GetState().VersionedBounds,", "")},
	{"unversioned-write-passes-after-import-of-files", scenariosPackage, replace("store/apply", "Union(load.Files.VersionedBounds)", "Union(nil)")},
	{"unversioned-write-passes-after-import-of-records", scenariosPackage, replace("store/apply", "versioned = versioned.AddRecord(key, value)", "")},
}
