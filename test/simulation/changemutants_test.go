package simulation

func init() { mutants = append(mutants, changeMutants...) }

// changeMutants remove the rules of the change queue.
var changeMutants = []mutant{
	{"change-needs-another-reason-to-read", simulationPackage, replace("store/writeop", " || HasChangeLabel(write) || hasVersioning(write)", " || hasVersioning(write)")},
	{"change-of-delete-takes-no-number", simulationPackage, replace("store/writeop", "change.Revision = e.takeVersion()", "change.Revision = e.LastVersion")},
	{"change-of-missing-key", simulationPackage, replace("store/writeop", " || object == nil && len(previous) == 0", "")},
	{"change-label-is-not-forwarded", "internal/store/writeop", replace("store/writeop", "d.EnqueuePrevious, ChangeLabel: string(arguments.GetChangeLabel()),", "d.EnqueuePrevious,")},
	{"changes-are-not-in-snapshots", scenariosPackage, replace("store/apply", "remainingSpans: GetSpans(state.Range)",
		"remainingSpans: func() (kept []storage.Span) {\nfor _, s := range GetSpans(state.Range) {\n"+
			"if string(s.Start) < keys.Changes.Start || string(s.Start) >= keys.Changes.End {\nkept = append(kept, s)\n}\n}\nreturn kept\n}()")},
	{"changes-are-not-backed-up", simulationPackage, replace("base/keys", `End: UserEnd + "r", IsBackedUp: true`, `End: UserEnd + "r"`)},
	{"change-acknowledgement-takes-one-revision", simulationPackage, replace("store/writeop", "keys.Changes, a.Arguments.AcknowledgedRevisions", "keys.Changes, a.Arguments.AcknowledgedRevisions[:1]")},
	{"change-acknowledgement-is-not-atomic", scenariosPackage, replace("cache", "count < len(entries) && compareKeys(entries[0], entries[count]) == 0", "count < 0")},
	{"change-listing-ignores-its-span", simulationPackage, replace("cache", "Bucket: body.Bucket, Span: body.Span}", "Bucket: body.Bucket}")},
	{"garbage-ignores-changes", simulationPackage, replace("store/apply", "revision >= e.retainedRevision", "e.retainedRevision == 0")},
	{"garbage-ignores-previous-of-changes", simulationPackage, replace("base/keys", "{c.Previous, c.RemovedNullVersion}", "{c.RemovedNullVersion}")},
	{"garbage-ignores-removed-null-version", statePackage, replace("base/keys", "{c.Previous, c.RemovedNullVersion}", "{c.Previous}")},
	{"garbage-lists-live-locations", statePackage, replace("store/apply", "&& !e.isLocationFree(garbageKey, xxh3.Hash(location)) {", "&& !e.isLocationFree(garbageKey, xxh3.Hash(location)) && false {")},
	{"garbage-lists-unread-locations", statePackage, replace("store/apply", "budgetBytes; budgetBytes < 0 {", "budgetBytes; false {")},
	{"garbage-check-ignores-writes-between-pages", statePackage, replace("store/apply", "c.mark != nil && index", "false && index")},
	{"writes-restore-enqueued-locations", statePackage, replace("store/writeop", "if enqueued.Contains(location) ||", "if false && enqueued.Contains(location) ||")},
	{"writes-ignore-the-locations-in-heads", statePackage, replace("store/writeop", "if e.storesRecordedLocation(write) {", "if false {")},
	{"puts-forget-enqueued-locations", statePackage, replace("store/writeop", "e.enqueuedLocation = location", "")},
	{"changes-lack-removed-null-version", simulationPackage, replace("store/writeop", "e.removedNullVersion = removed", "")},
	{"garbage-waits-for-later-changes", simulationPackage, replace("store/apply", "min(revision, change.GetOldestRevision())", "0*change.GetOldestRevision()")},
	{"spans-have-gaps", "internal/cache", replace("cache", "addSpan(gap, 0)", "")},
	{"new-change-is-not-reported", simulationPackage, replace("store", "case writeop.HasChangeLabel(write):", "case false:")},
	{"unknown-change-queue-is-reported-as-empty", scenariosPackage, replace("store:markUnknown", "m.markStale(l)", "")},
	{"merge-reports-no-changes", scenariosPackage, replace("store", "(command.Change != nil || command.Import != nil)", "command.Import != nil")},
	{"full-change-queue-accepts-writes", scenariosPackage, replace("store", " && r.leader.changes.report.GetIsFull()", " && false")},
}
