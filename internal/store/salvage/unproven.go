package salvage

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sort"

	"github.com/go-json-experiment/json"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/backup/unproven"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
)

// unprovenWrites collects the readable writes that a backup is not known to reflect.
type unprovenWrites struct {
	segments backup.SegmentCache
	// partsLackingQueues are those with LacksGarbage, which only a salvage of damaged disks writes.
	partsLackingQueues []*zephyrv1.BackupPart
	// sorted has the encoded writes. It is on disk, because they may be all records of a store.
	sorted storage.Engine
	// loggedCount orders the logged writes that have the same time.
	loggedCount uint64
}

// WriteUnproven writes to output each readable write that manifest, the backup of s, neither reflects nor
// supersedes. It returns the number of lines.
func (s *Salvage) WriteUnproven(ctx context.Context, files repository.Repository, manifest *zephyrv1.BackupManifest, output io.Writer) (keyCount int, err error) {
	options := s.config.getEngineOptions(filepath.Join(s.config.TemporaryDirectory, "unproven"))
	options.DisableMerges = false // An iterator needs memory for each run.
	u := &unprovenWrites{segments: backup.SegmentCache{Files: files, Manifest: manifest}}
	err = backup.VisitManifest(ctx, files, manifest, backup.AllBounds(), func(part *zephyrv1.BackupPart) error {
		if part.LacksGarbage {
			u.partsLackingQueues = append(u.partsLackingQueues, part)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	if u.sorted, err = lsm.Open(options); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, u.sorted.Close()) }()
	for _, rangeID := range slices.Sorted(maps.Keys(s.logs)) {
		if err := u.addLog(ctx, rangeID, s.logs[rangeID]); err != nil {
			return 0, err
		}
	}
	for _, d := range s.disks {
		if err := u.addDisk(ctx, options.FS, d); err != nil {
			return 0, err
		}
	}
	buffered := bufio.NewWriter(output)
	keyCount, err = u.writeLines(ctx, files, buffered)
	return keyCount, cmp.Or(err, buffered.Flush())
}

// findPart returns the part that has the object with key, or nil.
func (u *unprovenWrites) findPart(ctx context.Context, key []byte) (*zephyrv1.BackupPart, error) {
	parts, err := u.segments.ReadParts(ctx, key)
	bound := append(backup.EncodeBound(key), 0, 1) // It follows the key's dependent records.
	index := sort.Search(len(parts), func(index int) bool { return bytes.Compare(parts[index].EndBound, bound) >= 0 })
	if index == len(parts) || bytes.Compare(parts[index].StartBound, bound) >= 0 {
		return nil, err
	}
	return parts[index], nil
}

// isSettled reports whether the backup has a current state of key, or an exact one that isIncluded accepts.
func (u *unprovenWrites) isSettled(ctx context.Context, key []byte, isIncluded func(part *zephyrv1.BackupPart) bool) (bool, error) {
	part, err := u.findPart(ctx, key)
	return isExact(part) && (part.BackupNumber == u.segments.Manifest.Number && part.IncompleteUntil == nil || isIncluded(part)), err
}

// addWrite sorts write among those of key by its time, and then by order. Of two with equal ones, it keeps the last.
func (u *unprovenWrites) addWrite(key []byte, write unproven.Write, unixNanoseconds int64, order [2]uint64) error {
	// The key of a dependent record sorts by its owner and then by its suffix, even if the owner has zero bytes.
	sortKey := keys.Garbage.AppendKeyPrefix(nil, key)
	for _, number := range []uint64{uint64(unixNanoseconds) ^ (1 << 63), order[0], order[1]} {
		sortKey = binary.BigEndian.AppendUint64(sortKey, number)
	}
	value, err := json.Marshal(write)
	if err != nil {
		return err
	}
	return u.sorted.Commit(storage.Batch{Writes: []storage.Write{{Key: sortKey, Value: value}}})
}

func (u *unprovenWrites) writeLines(ctx context.Context, files repository.Repository, output io.Writer) (lineCount int, _ error) {
	var line *unproven.Line
	var lineKey []byte
	finishLine := func() error {
		if line == nil {
			return nil
		}
		lineCount++
		return cmp.Or(unproven.WriteLine(output, line), context.Cause(ctx))
	}
	// versions has the versions and revisions of the objects of loadedPart.
	var loadedPart *zephyrv1.BackupPart
	type objectNumbers struct {
		version, revision uint64
		isVersioned       bool
	}
	versions := map[string]objectNumbers{}
	startLine := func(key []byte) error {
		part, err := u.findPart(ctx, key)
		if part != nil && part != loadedPart {
			clear(versions)
			loadedPart = part
			err = backup.VisitParts(ctx, files, []*zephyrv1.BackupPart{part}, key, func(key, value []byte) error {
				versions[string(key)] = objectNumbers{keys.GetVersion(value), keys.GetRevision(value), keys.DecodeVersionFields(value).IsVersioned}
				return nil
			})
		}
		bucket, name := keys.Decode(key)
		line, lineKey = &unproven.Line{Bucket: string(bucket), Key: string(name), BackupVersion: versions[string(key)].version}, key
		line.BackupIsVersioned = versions[string(key)].isVersioned
		if revision := versions[string(key)].revision; revision != line.BackupVersion {
			line.BackupRevision = revision
		}
		return err
	}
	view, err := u.sorted.NewView(storage.AllKeys)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	visitErr := storage.VisitSpan(view, storage.AllKeys, func(sortKey, value []byte) bool {
		if key := keys.GetOwnerKey(sortKey); !bytes.Equal(key, lineKey) {
			err = cmp.Or(finishLine(), startLine(key))
		}
		var write unproven.Write
		err = cmp.Or(err, json.Unmarshal(value, &write))
		line.Writes = append(line.Writes, write)
		return err == nil
	})
	if err := cmp.Or(err, visitErr); err != nil {
		return 0, err
	}
	err = finishLine()
	return lineCount, err
}
