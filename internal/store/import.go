package store

import (
	"errors"
	"fmt"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/liveness"
)

const maxImportReadBytes = 64 << 10

// These are above every record. A committed key that the engine cannot flush would stop all replicas' stores.
const maxImportedKeyBytes, maxImportedValueBytes = 2 * keys.MaxKeyBytes, keys.MaxChangeBytes

// importer is the leader's part of a bulk load.
type importer struct {
	*resources
	peers    *liveness.Tracker
	link     *member.Link
	reporter *reporter
	disk     *diskMonitor
}

// findImportSpan returns the span of the user range d that contains key.
func findImportSpan(d *wire.Descriptor, key []byte) (_ storage.Span, isFound bool) {
	for _, span := range apply.GetSpans(d) {
		if span.Contains(key) && !routing.IsSystem(d) {
			return span, true
		}
	}
	return storage.Span{}, false
}

// handlePrepareImport tells an importer where its next records go. The entry checks every condition
// again, but the importer skips the records that it is shown, so r must have the current state.
func (i *importer) handlePrepareImport(c call, r *localReplica, request *wire.PrepareImport) {
	key, state := request.GetKey(), r.GetState()
	d := state.Range
	span, isFound := findImportSpan(d, key)
	if !isFound || d.FrozenFor != nil {
		i.replicas.redirect(c, wire.Code_CODE_RANGE_MISMATCH, d.RangeId)
		return
	}
	target := &wire.ImportTarget{
		Range: d, LastVersion: state.LastVersion, ImportHistory: state.ImportHistory, SpanEnd: span.End, Stores: []*wire.Member{i.self},
	}
	for _, member := range d.Replicas {
		if member.Store.Id != i.self.Id && i.peers.IsLive(member.Store.Id) {
			target.Stores = append(target.Stores, member.Store)
		}
	}
	findsUnusedEnd := clusterversion.GetRangeVersion(d) >= clusterversion.V6 && keys.FindKeyspace(key) == keys.Objects && len(request.ReadBounds) == 0
	i.workers.Run(func() (err error) {
		remainder := storage.Span{Start: key, End: span.End}
		if target.GapEnd, err = i.machine.FindGapEnd(remainder); err == nil {
			target.ReadRecords, target.ReadEnd, err = i.machine.ReadSpans(remainder, request.ReadBounds, maxImportReadBytes)
		}
		if err == nil && findsUnusedEnd {
			target.UnusedEnd, err = i.machine.FindUnusedEnd(storage.Span{Start: key, End: target.GapEnd})
		}
		return err
	}, func(err error) {
		if err != nil {
			c.Fail(wire.Code_CODE_UNAVAILABLE, "read range %d: %v", d.RangeId, err)
			return
		}
		c.Reply(&wire.Message{Body: &wire.Message_ImportTarget{ImportTarget: target}})
	})
}

// awaitRestoreVersion calls done unless load would raise the versions of r to those of a restore that a
// controller may not know. A recovery from a replica that misses load would then issue lower ones.
func (i *importer) awaitRestoreVersion(c call, r *localReplica, load *wire.Import, done func()) {
	version := load.GetRestore().GetVersion()
	isKnown := func() bool { return version <= max(i.reporter.publishedRestoreVersion, r.GetState().LastVersion) }
	if !isKnown() {
		i.reporter.awaitedRestoreVersion = max(i.reporter.awaitedRestoreVersion, version)
		i.link.ScheduleHeartbeat()
	}
	i.replicas.changed.Wait(min(c.Deadline, i.loop.Now()+busyReplicaTimeout), isKnown, func(isKnown bool) {
		if isKnown {
			done()
		} else {
			c.Shed(`a restore needs the controller of every cell; start those that are down, or run "zephyr remove --cell" for a lost one`)
		}
	})
}

// handleImport proposes one part of a bulk load. It requires l.CanPropose.
//
// An import has no deduplication records. A delayed attempt could create a key again that has been
// deleted since, so the importer ends the generation of every attempt whose outcome it does not know.
func (i *importer) handleImport(c call, l *leadership, load *wire.Import) {
	switch d := l.replica.GetDescriptor(); {
	case load.GetGeneration() != d.Generation || d.FrozenFor != nil:
		i.replicas.redirect(c, wire.Code_CODE_RANGE_MISMATCH, d.RangeId)
	case (load.Clears || load.MayLackCopies || load.Run.GetRecordsAllDeletes() || load.Run.GetLimitsDeletesByInput() || load.Restore.GetMayHaveHistories()) &&
		clusterversion.GetRangeVersion(d) < clusterversion.V6:
		c.Reply(rpc.WrapError(clusterversion.RequireOfRange(d, clusterversion.V6, "this import")))
	case load.Clears && (d.RestoringCell == 0 || load.Run == nil || load.Files != nil):
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "an import with clears needs a run and a closed range, and must have no files")
	case load.OpensRange:
		l.execute(l.OpenRange(c))
	case load.MarkedSpan != nil && (load.Files != nil || len(load.Records) > 0):
		c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "an import with marked_span must have neither records nor files")
	case load.Files != nil:
		if err := i.completeImportedFiles(d, load); err != nil {
			c.Fail(wire.Code_CODE_FAILED_PRECONDITION, "%v", err)
		} else {
			l.execute(l.ImportFiles(c, load))
		}
	case len(load.Records) == 0 && load.MaxVersion == 0 && load.Run == nil:
		l.execute(l.IncrementGeneration(c))
	case i.disk.getRangePressure(l.replica) != wire.DiskPressure_DISK_PRESSURE_UNSPECIFIED:
		c.Shed("the disk of one of the range's stores is full")
	case l.HasBackloggedFollower():
		c.Shed("a follower has yet to apply earlier entries")
	default:
		if err := completeImportedRecords(d, load); err != nil {
			c.Fail(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
		} else {
			l.execute(l.ProposeAdminCommand(c, &wire.Command{Import: load}))
		}
	}
}

// completeImportedFiles sets the bounds of load, if this store and a majority have its upload.
func (i *importer) completeImportedFiles(d *wire.Descriptor, load *wire.Import) error {
	upload := i.machine.FindUpload(load.Files.UploadId)
	switch {
	case upload == nil || upload.RangeID != d.RangeId || upload.Generation != d.Generation:
		return fmt.Errorf("the leader of range %d lacks upload %016x", d.RangeId, load.Files.UploadId)
	case !routing.HasQuorum(d, func(member *wire.Replica) bool { return slices.Contains(load.Files.StoreIds, member.Store.Id) }):
		return fmt.Errorf("only %d of the %d replicas of range %d have the upload", len(load.Files.StoreIds), len(d.Replicas), d.RangeId)
	}
	load.Files.FirstKey, load.LastKey = upload.GetKeyBounds()
	return completeImportBounds(d, load, load.Files.FirstKey)
}

// completeImportedRecords validates the records of load, and sets its last key.
func completeImportedRecords(d *wire.Descriptor, load *wire.Import) error {
	var firstKey []byte
	var sizeErr error
	err := apply.VisitImportedRecords(load.Records, func(key, value []byte) {
		if load.LastKey = key; firstKey == nil {
			firstKey = key
		}
		if len(key) > maxImportedKeyBytes || len(value) > maxImportedValueBytes {
			sizeErr = fmt.Errorf("an imported record has a key of %d bytes and a value of %d; the limits are %d and %d",
				len(key), len(value), maxImportedKeyBytes, maxImportedValueBytes)
		}
	})
	if err = errors.Join(err, sizeErr); err != nil || firstKey == nil {
		return err
	}
	return completeImportBounds(d, load, firstKey)
}

// completeImportBounds checks that the keys of load are in d, and limits load.StartKey to their span.
func completeImportBounds(d *wire.Descriptor, load *wire.Import, firstKey []byte) error {
	span, _ := findImportSpan(d, firstKey)
	if !span.Contains(load.LastKey) {
		return errors.New("the imported keys are not within one span of the range")
	}
	if len(load.StartKey) == 0 {
		load.StartKey = firstKey
	}
	load.StartKey = storage.GetMaxKey(load.StartKey, span.Start)
	return nil
}
