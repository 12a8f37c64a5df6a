// Package backup defines the files of a backup, and how they are written and read.
//
// A backup is a manifest whose parts tile the key space. A part is a span of a few megabytes, read
// from one view of one range. So a store pins a view only for milliseconds, holds only a part in
// memory, and a split, merge, move or failover costs at most the part in progress.
//
// A part has a base file, with the storage engine's pages and a fingerprint of each record. A later
// backup asks the engine for the keys that have changed since, and writes them to a patch file. Patch
// files are merged so that their number is logarithmic.
//
// If the engine cannot tell, the backup scans the span, and writes the records with other fingerprints to
// a delta file. That works on any replica, whatever files its engine has. A delta holds all changes since
// its base, so it replaces the previous delta and the patch files.
//
// A large backup has a job and a manifest for each segment of a few ranges, which [VisitManifest] reads one at a time.
//
// [Job] plans a backup and commits its manifest, [Export] writes one part, and [VisitParts] reads them.
// FORMAT.md has the layout, and journal/backup.md and journal/incremental-backups.md the alternatives.
package backup
