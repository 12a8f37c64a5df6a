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
	"github.com/zephyrline/zephyr/internal/net/rpc"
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

// GetCellEpoch returns the epoch of the system range that has published record, which may be nil.
func GetCellEpoch(record *wire.Cell) uint32 { return uint32(record.GetVersion() >> cellEpochShift) }

func (d *directory) getRootEpoch() uint32 { return uint32(d.header.Version >> counterEpochShift) }

// getEpochs returns nil unless there has been a rebuild.
func (c *cellController) getEpochs() *wire.SystemEpochs {
	rootEpoch := max(c.directory.getRootEpoch(), c.learnedRootEpoch)
	return routing.MergeEpochs(c.term.Cell, nil, &wire.SystemEpochs{Cell: c.term.Cell, CellEpoch: c.getEpoch(), RootEpoch: rootEpoch})
}

// learnEpochs takes the answer of another controller, or nil. If the cell has been rebuilt, the call ends this term.
func (c *cellController) learnEpochs(listing *wire.ListCellsResponse) {
	epochs := &wire.SystemEpochs{Cell: c.term.Cell, RootEpoch: listing.GetRootEpoch()}
	for _, record := range listing.GetRecords() {
		if record.Id == c.term.Cell {
			epochs.CellEpoch = GetCellEpoch(record)
		}
	}
	c.learnedRootEpoch = max(c.learnedRootEpoch, epochs.RootEpoch)
	c.term.LearnEpochs(epochs)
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
	return SurvivingRecords{state.membership, state.directory.Cells(), state.directory.header.RootAddresses, state.directory.getRootEpoch()}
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

func (u *directoryUpload) getPage(source *directory, current *wire.Settings) *wire.DirectoryUpload {
	if u.epoch == 0 {
		return nil
	}
	page := &wire.RoutingUpdate{Cells: source.Cells()}
	page.Spans, u.nextKey = source.ExportSpans(u.startKey)
	upload := &wire.DirectoryUpload{Epoch: u.epoch, Page: page}
	if u.nextKey == nil {
		page.IsComplete, upload.Settings = true, current
	}
	return upload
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
		for _, span := range upload.Page.GetSpans() {
			isGuess := func(known *wire.Span) bool { return known.Generation == 0 && known.Cell != span.Cell }
			if span.Generation == 0 && slices.ContainsFunc(c.directory.FindOverlaps(span.StartKey, span.EndKey), isGuess) {
				span.Generation = 1 // The first span of the cluster replaces that of assignRemainingKeys.
			}
		}
		if c.updateDirectory(upload.Page); upload.Page.GetIsComplete() {
			if upload.Settings.GetRevision() > c.settings.GetRevision() { // The surviving stores have missed a change.
				c.commitSettings(upload.Settings.CloneVT())
			}
			return true
		}
	}
	response := &wire.CellReportResponse{UploadEpoch: c.getEpoch()}
	c.storage.runAfterCommits(func() { r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_CellReport{CellReport: response}}) })
	return false
}

// hasUploaded reports whether a rebuilt root has the copy of cell. A cell gets a founder with the last page.
func (c *rootController) hasUploaded(cell uint32) bool {
	_, hasFounder := c.founders[cell]
	return hasFounder
}

func (c *rootController) isCellLost(id uint32) bool {
	return slices.ContainsFunc(c.directory.Cells(), func(other *wire.Cell) bool { return slices.Contains(c.summaries[other.Id].lostCells, id) })
}

// findCellWithMissingKeys returns CellReportResponse.cell_with_missing_keys for reporter. A rebuilt cell has lost its copy of the
// directory, so the keys that assignRemainingKeys has given to another may be on its stopped stores.
func (c *rootController) findCellWithMissingKeys(reporter *wire.Cell) uint32 {
	if c.getEpoch() == 0 || GetCellEpoch(reporter) == 0 {
		return rootCell
	}
	for _, cell := range c.directory.listCells() {
		summary, hasReported := c.summaries[cell.Id]
		if cell.Id != reporter.Id && GetCellEpoch(cell) > 0 && (!hasReported || summary.mayLackRanges) && !c.isCellLost(cell.Id) {
			return cell.Id
		}
	}
	return rootCell
}

// findAwaitedCell returns a cell whose copy of the directory and the settings a rebuilt root still needs, or rootCell.
func (c *rootController) findAwaitedCell() uint32 {
	if c.getEpoch() > 0 {
		for _, cell := range c.directory.listCells() {
			if !c.hasUploaded(cell.Id) && !c.isCellLost(cell.Id) {
				return cell.Id
			}
		}
	}
	return rootCell
}

// checkUploads returns a failure while a rebuilt root awaits a cell, or nil.
func (c *rootController) checkUploads() *wire.Message {
	if cell := c.findAwaitedCell(); cell != rootCell {
		return rpc.NewError(wire.Code_CODE_UNAVAILABLE, `the rebuilt root range waits for cell %d; start it, or run "zephyr remove --cell %[1]d"`, cell)
	}
	return nil
}

func (c *rootController) isRebuilding() bool {
	return c.getEpoch() > 0 && (!c.directory.hasAllSpans() || c.findAwaitedCell() != rootCell)
}

// assignRemainingKeys ends a rebuild. The keys that no copy of the directory had go to a lost cell, whose restore then
// covers them, or else to the cell of the root range, which then counts them as missing. The span has generation 0, so
// that any range which is reported later replaces it.
func (c *rootController) assignRemainingKeys() {
	owner := c.term.Range.GetDescriptor().Cell
	if c.getEpoch() == 0 || c.directory.hasAllSpans() || c.findAwaitedCell() != rootCell || !c.hasUploaded(owner) {
		return
	}
	for _, cell := range c.directory.listCells() {
		if !c.hasUploaded(cell.Id) {
			owner = cell.Id
		}
	}
	c.updateDirectory(&wire.RoutingUpdate{Spans: []*wire.Span{{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd), Cell: owner}}})
}

// checkClusterCells returns why the keys of d may be in a cell that the directory lacks, or nil. clusterCells is the operator's list.
//
// A rebuilt root knows only the cells of which its survivors had heard, and a rebuilt cell has lost the log of its
// migrations. A survivor cannot tell whether it has missed a new cell, so only the operator can.
func (c *cellController) checkClusterCells(d *wire.Descriptor, clusterCells []uint32) *wire.Message {
	for _, cell := range clusterCells {
		if c.directory.GetCell(cell) == nil {
			return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION, "cell %d may have the keys of range %d, and cell %d does not know it; "+
				"restart its stores with %s in their --join", cell, d.RangeId, c.term.Cell, c.term.Host.Address)
		}
	}
	// A rebuild revokes all witnesses, and only a majority can replace them.
	hasServedSinceRebuild := slices.ContainsFunc(d.Witnesses, func(witness *wire.Member) bool { return c.members.find(witness.Id) != nil })
	hasOriginalRoot := c.directory.header.Version > 0 && c.directory.getRootEpoch() == 0
	if c.getEpoch() == 0 || hasServedSinceRebuild || hasOriginalRoot || len(clusterCells) > 0 {
		return nil
	}
	return rpc.NewError(wire.Code_CODE_FAILED_PRECONDITION, "the stores that survived the rebuild may have missed a new cell, to which range %d "+
		"may have migrated; list the number of every cell of the cluster in --cluster-cells", d.RangeId)
}

// hasAllSpans reports whether every user key has a span. Only a rebuild leaves keys without one.
func (d *directory) hasAllSpans() bool {
	d.isKnownComplete = d.isKnownComplete || d.hasAllKeys([]byte(keys.UserStart), []byte(keys.UserEnd))
	return d.isKnownComplete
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
