package controller

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

// This file has what the controllers do after a rebuild of their range. Package rebuild describes the protocol.

// An epoch is the upper part of each number that must outrank those of earlier epochs.
const (
	// counterEpochShift applies to the versions of the membership and the directory, and to the IDs of registrations.
	counterEpochShift = 40
	// cellEpochShift applies to wire.Cell.Version.
	cellEpochShift = 56
	// MaxEpoch fits into that version.
	MaxEpoch = 1<<(64-cellEpochShift) - 1
)

func (e *environment) getEpoch() uint32 { return routing.GetEpoch(e.term.Range.GetDescriptor()) }

// getCellEpoch accepts a nil record.
func getCellEpoch(record *wire.Cell) uint32 { return uint32(record.GetVersion() >> cellEpochShift) }

// getEpochs returns nil unless there has been a rebuild.
func (c *cellController) getEpochs() *wire.SystemEpochs {
	rootEpoch := uint32(c.directory.header.Version >> counterEpochShift)
	return routing.MergeEpochs(c.term.Cell, nil, &wire.SystemEpochs{Cell: c.term.Cell, CellEpoch: c.getEpoch(), RootEpoch: rootEpoch})
}

// awaitEarlierEpoch calls start once no lease of an earlier epoch can be running. The first roster of a rebuilt
// range revokes all witnesses. record may be nil.
func (e *environment) awaitEarlierEpoch(record *wire.MembershipRecord, start func()) {
	if !record.GetHasLeasesOfEarlierEpoch() {
		start()
		return
	}
	delay := addDriftMargin(max(e.config.LeaseDuration, time.Duration(record.MaxLeaseMilliseconds)*time.Millisecond))
	e.logger.Warn("waiting for the leases from before the rebuild", "delay", delay)
	e.loop.After(delay, func() {
		record.HasLeasesOfEarlierEpoch = false
		e.storage.commit(newRecord(membershipKey, record))
		start()
	})
}

// SurvivingRecords is what a store has left of its cell's system range. It may be out of date.
type SurvivingRecords struct {
	// Membership may be nil.
	Membership    *wire.MembershipRecord
	Cells         []*wire.Cell
	RootAddresses []string
	RootEpoch     uint32
}

// DecodeSurvivingRecords takes the answer to [NewDescribeRequest]. It ignores damaged records, because other stores may have intact ones.
func DecodeSurvivingRecords(description *wire.StoreDescription) SurvivingRecords {
	var records []systemrange.Record
	for _, record := range description.Records {
		records = append(records, systemrange.Record{Key: string(record.Key), Value: record.Value})
	}
	state, err := decodeRecords(records)
	if err != nil {
		return SurvivingRecords{}
	}
	header := state.directory.header
	return SurvivingRecords{state.membership, state.directory.Cells(), header.RootAddresses, uint32(header.Version >> counterEpochShift)}
}

// RebuiltState is what a rebuilt system range starts with. Settings may be nil.
type RebuiltState struct {
	Epoch     uint32
	Bootstrap *wire.Bootstrap
	Settings  *wire.Settings
	// Cells lead the controllers to each other.
	Cells []*wire.Cell
}

// EncodeCellRecords returns the records of a cell's system range. It sets the counters of membership.
func (s RebuiltState) EncodeCellRecords(membership *wire.MembershipRecord, rootAddresses []string) []*wire.SystemRecord {
	membership.Version, membership.LastRegistrationId = uint64(s.Epoch)<<counterEpochShift, uint64(s.Epoch)<<counterEpochShift
	membership.HasLeasesOfEarlierEpoch = true
	return s.encodeRecords(newRecord(membershipKey, membership), newRecord(directoryKey, &wire.DirectoryRecord{RootAddresses: rootAddresses}))
}

// EncodeRootRecords returns those of the root range.
func (s RebuiltState) EncodeRootRecords() []*wire.SystemRecord {
	return s.encodeRecords(newRecord(directoryKey, &wire.DirectoryRecord{Version: uint64(s.Epoch) << counterEpochShift, ClusterVersion: s.Bootstrap.ClusterVersion}))
}

func (s RebuiltState) encodeRecords(records ...systemrange.Record) (encoded []*wire.SystemRecord) {
	records = append(records, newRecord("", s.Bootstrap))
	if proto.Size(s.Settings) > 0 {
		records = append(records, newRecord(settingsKey, s.Settings))
	}
	for _, cell := range s.Cells {
		records = append(records, newRecord(newNumberKey(cellPrefix, uint64(cell.Id)), cell))
	}
	for _, record := range records {
		if len(record.Value) > 0 {
			encoded = append(encoded, &wire.SystemRecord{Key: []byte(record.Key), Value: record.Value})
		}
	}
	return encoded
}

// directoryUpload sends a cell's copy of the directory to a rebuilt root. The zero value sends nothing.
type directoryUpload struct {
	epoch uint32
	// The last page had the spans from startKey up to nextKey.
	startKey, nextKey []byte
}

func (u *directoryUpload) getPage(source *directory) *wire.DirectoryUpload {
	if u.epoch == 0 {
		return nil
	}
	page := &wire.RoutingUpdate{Cells: source.Cells()}
	page.Spans, u.nextKey = source.ExportSpans(u.startKey)
	page.IsComplete = u.nextKey == nil
	return &wire.DirectoryUpload{Epoch: u.epoch, Page: page}
}

// advance takes the root's answer to a report that had the page sent, which may be nil.
func (u *directoryUpload) advance(epoch uint32, sent *wire.DirectoryUpload) {
	if u.epoch, u.startKey = epoch, u.nextKey; sent.GetEpoch() != epoch {
		u.startKey = nil
	}
}

// handleUpload reports whether upload, which may be nil, has completed the copy of a cell. Otherwise it answers r.
func (c *rootController) handleUpload(r request, upload *wire.DirectoryUpload) (isComplete bool) {
	if upload.GetEpoch() == c.getEpoch() {
		if c.updateDirectory(upload.Page); upload.Page.GetIsComplete() {
			return true
		}
	}
	response := &wire.CellReportResponse{UploadEpoch: c.getEpoch()}
	c.storage.runAfterCommits(func() { r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_CellReport{CellReport: response}}) })
	return false
}

// findAwaitedCell returns a cell whose copy of the directory a rebuilt root still needs, or rootCell. A cell has a founder once it has sent that.
func (c *rootController) findAwaitedCell() uint32 {
	isLost := func(id uint32) bool {
		return slices.ContainsFunc(c.directory.Cells(), func(other *wire.Cell) bool { return slices.Contains(c.summaries[other.Id].lostCells, id) })
	}
	if c.getEpoch() > 0 {
		for _, cell := range c.directory.listCells() {
			if _, hasUploaded := c.founders[cell.Id]; !hasUploaded && !isLost(cell.Id) {
				return cell.Id
			}
		}
	}
	return rootCell
}

func (c *rootController) isRebuilding() bool {
	if c.getEpoch() == 0 {
		return false
	}
	c.hasAllSpans = c.hasAllSpans || c.directory.hasAllKeys([]byte(keys.UserStart), []byte(keys.UserEnd))
	return !c.hasAllSpans || c.findAwaitedCell() != rootCell
}

// hasAllKeys reports whether every key from start to end has a span.
func (d *directory) hasAllKeys(start, end []byte) bool {
	d.Ascend(start, func(span *wire.Span) bool {
		if bytes.Compare(span.StartKey, start) > 0 {
			return false
		}
		start = span.EndKey
		return bytes.Compare(start, end) < 0
	})
	return bytes.Compare(start, end) >= 0
}

// listMissingSpans returns the cell's ranges that have keys for which no copy of the directory had a span.
func (c *cellController) listMissingSpans() (spans []*wire.Span) {
	c.ranges.routes.Ascend([]byte(keys.UserStart), func(route *wire.Route) bool {
		if d := route.Range; d.Cell == c.term.Cell && !c.directory.hasAllKeys(d.StartKey, d.EndKey) {
			spans = append(spans, newSpan(d))
		}
		return len(spans) < routing.SpansPerUpdate
	})
	return spans
}
