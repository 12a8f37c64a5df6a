package backupclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/client/importer"
	"github.com/zephyrline/zephyr/internal/store/importhistory"
)

const (
	// versionGap exceeds the versions that a range can have issued since the backup, or since an earlier restore of it, so none
	// that a client still holds can match a new object. Each "zephyr recover" skips 2^40, and each restore of a cell 257 times that.
	versionGap = 1 << 51
	// cellVersionGap is half of what the replacement of a cell skips.
	cellVersionGap = 1 << 47
	// The gap grows by one for each versionInterval of the backup's age, which is faster than a range issues
	// versions. That orders the restores that have no record of each other, unless the earlier has had a recovery.
	versionInterval = 16 * time.Nanosecond
	// maxVersionFloor allows for 4,096 restores of recent backups from one URL, and leaves half of all versions to later clusters.
	maxVersionFloor = 1 << 63
)

// clusterState stands for the ranges of a restore's target. It has one element for each rangeClass, so it does not grow with them.
type clusterState []*wire.ImportTarget

// rangeClass has all that a restore asks of a range's keyspace, apart from maxima.
type rangeClass struct {
	marker                     string
	versionsAboveMarker        uint64 // up to 2
	isEmpty, hasIssuedVersions bool
	isRecovered                bool
}

func classifyRange(target *wire.ImportTarget) rangeClass {
	marker := target.ImportHistory.GetRestore()
	encoded, _ := marker.MarshalVT() // It cannot fail.
	return rangeClass{
		string(encoded), min(target.LastVersion-marker.GetVersion(), 2), bytes.Equal(target.GapEnd, target.SpanEnd), hasIssuedVersions(target), isRecovered(target),
	}
}

func isRecovered(target *wire.ImportTarget) bool {
	return routing.CountRecoveries(target.Range.Generation) > 0
}

func readClusterState(ctx context.Context, loader *importer.Loader) (state clusterState, err error) {
	indexes := map[rangeClass]int{}
	addRange := func(target *wire.ImportTarget) error {
		class := classifyRange(target)
		index, isKnown := indexes[class]
		if !isKnown {
			index, indexes[class], state = len(state), len(state), append(state, target)
		}
		first := state[index]
		first.LastVersion = max(first.LastVersion, target.LastVersion)
		if sequence := importhistory.NewRun(nil, []*wire.ImportHistory{target.ImportHistory}).Sequence - 1; sequence > first.ImportHistory.GetMinSequence() {
			first.ImportHistory = cmp.Or(first.ImportHistory, &wire.ImportHistory{})
			first.ImportHistory.MinSequence = sequence // for newRun
		}
		return nil
	}
	for _, keyspace := range keys.Keyspaces {
		if err := loader.VisitRanges(ctx, keyspace.GetBound(userStart), keyspace.GetBound(userEnd), addRange); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// getBackupNumber returns the number in a result of computeInputID.
func getBackupNumber(inputID []byte) []byte {
	_, rest, _ := bytes.Cut(inputID, []byte("/"))
	number, _, _ := bytes.Cut(rest, []byte("/"))
	return number
}

func computeInputID(manifest *zephyrv1.BackupManifest) []byte {
	return fmt.Appendf(nil, "%x/%d/%x", manifest.ClusterId, manifest.Number, manifest.StartedAt.AsTime().UnixNano())
}

// hasIssuedVersions reports whether the range of target may ever have had an object. The marker of a restore
// raises its last version before that.
func hasIssuedVersions(target *wire.ImportTarget) bool {
	marker := target.ImportHistory.GetRestore()
	restored := importhistory.ListSpans(&wire.ImportRun{InputId: marker.GetInputId()}, []*wire.ImportHistory{target.ImportHistory}, importhistory.Loaded)
	return target.LastVersion != marker.GetVersion() || len(restored) > 0
}

// checkRestoreTarget returns an error unless the restore with markerVersion may load s. Restored objects keep
// their versions, so a range may have had objects only under that restore, which knows all their deletes.
func (s clusterState) checkRestoreTarget(markerVersion uint64) error {
	if err := checkEmptiness(s, markerVersion); err != nil {
		return err
	}
	for _, target := range s {
		if target.ImportHistory.GetRestore().GetIsAbandoned() {
			return errors.New("an earlier restore into the cluster was abandoned; restore into a new cluster")
		}
		if isRecovered(target) { // It may have lost the record of a client's delete, and takes every write despite its marker.
			return fmt.Errorf("range %d has been recovered; restore into a new cluster", target.Range.RangeId)
		}
		if hasIssuedVersions(target) && target.ImportHistory.GetRestore().GetVersion() != markerVersion {
			return errors.New("the cluster has had objects, whose versions the backup may repeat; restore into a new cluster")
		}
	}
	return nil
}

// findInterruptedRestore returns nil unless a range still has the version of its marker.
func (s clusterState) findInterruptedRestore() (newest *wire.RestoreMarker) {
	for _, target := range s {
		if marker := target.ImportHistory.GetRestore(); marker.GetVersion() == target.LastVersion && marker.GetVersion() > newest.GetVersion() {
			newest = marker
		}
	}
	return newest
}

// findCompletedRestore returns nil unless a restore has ended in every range, and no client has written since.
func (s clusterState) findCompletedRestore() (marker *wire.RestoreMarker) {
	for _, target := range s {
		if marker = target.ImportHistory.GetRestore(); !marker.GetIsComplete() || marker.IsAbandoned || !marker.HasNoDeletes || target.LastVersion != marker.Version+1 {
			return nil
		}
	}
	return marker
}

// chooseMarker returns the marker of an interrupted restore of manifest, or else one that no range has reached,
// neither here nor in a cluster that has started at floor.
func (s clusterState) chooseMarker(manifest *zephyrv1.BackupManifest, summary *Summary, floor uint64, now time.Time) *wire.RestoreMarker {
	marker := &wire.RestoreMarker{InputId: computeInputID(manifest), BackupNumber: manifest.Number, HasNoDeletes: true}
	if interrupted := s.findInterruptedRestore(); bytes.Equal(interrupted.GetInputId(), marker.InputId) {
		marker.Version = interrupted.Version
		return marker
	}
	marker.Version = summary.lastVersion
	for _, target := range s {
		marker.Version = max(marker.Version, target.LastVersion)
	}
	marker.Version = max(marker.Version, floor) + versionGap + uint64(now.Sub(manifest.StartedAt.AsTime()).Abs()/versionInterval)
	return marker
}

// newRun returns a run whose sequence also differs from that of any other run that has read the same state.
func (s clusterState) newRun(inputID []byte) *wire.ImportRun {
	var histories []*wire.ImportHistory
	for _, target := range s {
		histories = append(histories, target.ImportHistory)
	}
	run := importhistory.NewRun(inputID, histories)
	run.Sequence += uint64(rand.Uint32())
	return run
}
