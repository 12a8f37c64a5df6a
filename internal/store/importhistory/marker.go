package importhistory

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// RefusesMarker reports whether load would begin a restore in a range with history and lastVersion, although a client has
// written to that range. The backup could repeat the version of that write, and has versions that belong below it.
func RefusesMarker(history *wire.ImportHistory, lastVersion uint64, load *wire.Import) bool {
	markerVersion := history.GetRestore().GetVersion()
	return load.Restore != nil && !load.Restore.IsComplete && load.Restore.Version != markerVersion && lastVersion != markerVersion
}

// IsRestoreUnfinished reports whether the restore of a whole cluster may still load the range with history and lastVersion.
func IsRestoreUnfinished(history *wire.ImportHistory, lastVersion uint64) bool {
	// Releases before disk format 4 set neither RestoreSequence nor IsComplete, and only raise the counter at the end.
	marker := history.GetRestore()
	return marker != nil && (marker.Version == lastVersion || history.RestoreSequence != 0 && !marker.IsComplete)
}
