package importer

import (
	"context"
	"errors"
	"fmt"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// versionID has the fields by which an import recognizes a version of its input.
type versionID struct {
	sourceVersion, location string
	modifiedUnixNanoseconds int64
	isDeleteMarker          bool
}

// newVersionID takes the results of keys.SplitValue.
func newVersionID(modifiedUnixNanoseconds int64, body []byte) versionID {
	fields := keys.DecodeVersionFields(body)
	return versionID{string(fields.SourceVersion), string(keys.GetLocation(body)), modifiedUnixNanoseconds, fields.IsDeleteMarker}
}

func getWrittenVersionID(write *wire.Write) versionID {
	return newVersionID(write.Arguments.GetModifiedUnixNanoseconds(), write.Body)
}

// checkNotPartlyImported returns an error if the cluster has some versions of job and lacks others. Another input has then
// brought the first, and no range has recorded for this one whether clients have removed the rest.
func checkNotPartlyImported(ctx context.Context, job *WriteJob) error {
	objects, histories := &recordCursor{loader: job.config.Loader, keyspace: keys.Objects}, &recordCursor{loader: job.config.Loader, keyspace: keys.History}
	var storedKey, missingKey []byte
	return job.sorted.visitSpan(storage.AllKeys, func(entry *record) error {
		history, err := job.readTask(entry)
		if err != nil {
			return err
		}
		key, isStored := history[0].Key, map[versionID]bool{}
		addVersion := func(recordKey, value []byte) {
			if _, suffix := keys.FindKeyspace(recordKey).DecodeKey(recordKey); suffix == nil || suffix[0] == keys.HistoryVersionKind {
				isStored[newVersionID(keys.SplitValue(value))] = true
			}
		}
		if err := errors.Join(objects.visitKey(ctx, key, addVersion), histories.visitKey(ctx, key, addVersion)); err != nil {
			return err
		}
		for _, write := range history {
			if isStored[getWrittenVersionID(write)] {
				storedKey = key
			} else {
				missingKey = key
			}
		}
		if storedKey == nil || missingKey == nil {
			return nil
		}
		return fmt.Errorf("%s has a version of this input from another one, and %s lacks a version that a client may have removed since, so nothing was changed; "+
			"--recreate-deleted continues each key after its latest version", keys.Format(storedKey), keys.Format(missingKey))
	})
}
