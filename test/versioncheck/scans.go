package versioncheck

import zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"

// ConvertScannedObjects returns the objects of a Scan with includes_history as ListVersions would have them.
func ConvertScannedObjects(objects []*zephyrv1.Object) (entries []*zephyrv1.VersionEntry) {
	for _, object := range objects {
		entries = append(entries, &zephyrv1.VersionEntry{Object: object, IsLatest: object.NoncurrentAt == nil, IsDeleteMarker: object.IsDeleteMarker})
	}
	return entries
}

// RecordAggregate records the usage of a Scan with includes_history that has only key.
func (r *Recorder) RecordAggregate(key string, usage []*zephyrv1.Usage, call Interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	out := &output{}
	for _, entry := range usage {
		out.objectCount, out.totalBytes = out.objectCount+entry.ObjectCount, out.totalBytes+entry.TotalBytes
	}
	r.addOperation(key, input{kind: kindAggregate}, out, call)
}
