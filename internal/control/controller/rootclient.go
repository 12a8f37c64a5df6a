package controller

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

const (
	// A cell polls the root once per reportInterval, or per activeReportInterval for activePeriod
	// after the directory has changed, because changes come in bursts.
	reportInterval       = 500 * time.Millisecond
	activeReportInterval = 100 * time.Millisecond
	activePeriod         = time.Second
	reportTimeout        = 3 * time.Second
	// maxFallbackCells is how many other cells are asked for the root if its stores have changed.
	maxFallbackCells = 3
)

// rootClient reports the cell to the root controller, keeps the cell's copy of the directory current,
// and carries calls to other cells.
type rootClient struct {
	cell   *cellController
	caller *member.Caller
	// unconfirmedSpans holds ranges whose cell has changed without the directory knowing. They
	// are derived from descriptors, so a new controller finds them again.
	unconfirmedSpans []*wire.Span
	// listingVersion and listingKey continue a full listing, while listingKey is not empty.
	listingVersion uint64
	listingKey     []byte
	// total and the targets are from the last response, and empty while the root is down.
	total                         *wire.CellUsage
	migrationTargets, loadTargets []*wire.CellUsage

	// limitUsages is from the last response too.
	limitUsages []*wire.LimitUsage

	// announcedRootAddresses is from the last AnnounceRoot, until the root has answered.
	announcedRootAddresses []string
	// isDirectoryCurrent means that the root's last response has left no change of the directory out.
	isDirectoryCurrent bool

	upload directoryUpload
	// isRootRebuilding is from the last response.
	isRootRebuilding bool
	// cellWithMissingKeys is from the last response too.
	cellWithMissingKeys uint32
	// clusterVersion is the highest that the root has sent.
	clusterVersion clusterversion.Version

	lastChangeAt time.Duration
	// Until reachableUntil, the root counts as running because of its last response.
	reachableUntil time.Duration
	lastFailure    string
	// timerID identifies the only timer that may still send a report.
	timerID              uint64
	isInFlight, isUrgent bool
}

func newRootClient(c *cellController) *rootClient {
	u := &rootClient{cell: c}
	u.caller = member.NewCaller(c.loop, u.getSeeds)
	return u
}

// getSeeds returns the stores most likely to run the controller of the given cell, or to know it.
func (u *rootClient) getSeeds(cell uint32) []string {
	c := u.cell
	if cell != rootCell {
		return c.directory.GetCell(cell).GetControllerAddresses()
	}
	start, _ := keys.GetSystemSpan(rootCell)
	seeds := slices.Concat(u.announcedRootAddresses, c.directory.header.RootAddresses)
	if route := c.ranges.routes.Find(start); route != nil {
		addresses := getStoreAddresses(route.Range, route.LeaderStoreId)
		if route.Range.Cell == c.term.Cell {
			seeds = append(addresses, seeds...) // The route may be from a store that missed the root's migration.
		} else {
			seeds = append(seeds, addresses...)
		}
	} else if c.mayHostRoot() {
		seeds = append(seeds, c.getAddresses()...)
	}
	seeds = slices.Concat(seeds, c.term.JoinAddresses, c.term.Bootstrap.JoinAddresses)
	cells := c.directory.listCells()
	for _, other := range cells[:min(maxFallbackCells, len(cells))] {
		seeds = append(seeds, other.ControllerAddresses...)
	}
	return seeds
}

// scheduleUrgentReport sends the next report as soon as possible.
func (u *rootClient) scheduleUrgentReport() {
	if !u.isUrgent && !u.isInFlight && u.cell.hasLoadedSpans {
		u.scheduleReport(0)
	}
	u.isUrgent = true
}

func (u *rootClient) scheduleReport(delay time.Duration) {
	u.timerID++
	timerID := u.timerID
	u.cell.loop.After(delay, func() {
		if timerID == u.timerID {
			u.sendReport()
		}
	})
}

func (u *rootClient) sendReport() {
	c := u.cell
	u.isInFlight, u.isUrgent = true, false
	report := &wire.CellReport{
		ClusterId: c.term.Bootstrap.ClusterId, FounderIncarnation: c.term.Bootstrap.Incarnations[0], Cell: c.caches.published,
		Spans:            slices.Clone(u.unconfirmedSpans[:min(len(u.unconfirmedSpans), routing.SpansPerUpdate)]),
		DirectoryVersion: c.directory.header.Version, SettingsRevision: c.settings.GetRevision(), LimitUsages: c.caches.sumLimitUsages(),
	}
	report.Upload, report.LostCells = u.upload.getPage(c.directory, c.settings), slices.Clone(c.members.record.LostCells)
	report.StoreAddresses = c.members.listStoreAddresses()
	report.MayLackRanges = c.coverage.mayLackRanges()
	if u.isRootRebuilding && len(report.Spans) == 0 {
		report.Spans = c.listMissingSpans()
	}
	if c.scheduler.assessment != nil {
		report.Usage = c.scheduler.assessment.Usage
	}
	if len(u.listingKey) > 0 {
		report.DirectoryVersion, report.ListingKey = u.listingVersion, u.listingKey
	}
	// The root never takes back the removal of a cell, so it must not learn of one that fails to commit.
	c.storage.runAfterCommits(func() { u.callRoot(report) })
}

func (u *rootClient) callRoot(report *wire.CellReport) {
	c := u.cell
	u.caller.Call(&wire.Control{
		Cell: rootCell, SystemEpochs: c.getEpochs(), Body: &wire.Control_CellReport{CellReport: report},
	}, reportTimeout, func(reply *wire.Message) {
		response := reply.GetControlResponse().GetCellReport()
		u.total, u.loadTargets, u.migrationTargets = response.GetTotal(), response.GetLoadTargets(), response.GetMigrationTargets()
		u.limitUsages, u.cellWithMissingKeys = response.GetLimitUsages(), response.GetCellWithMissingKeys()
		u.isRootRebuilding = response.GetIsRebuilding() && response.Update.GetIsComplete()
		u.isDirectoryCurrent = response.GetUpdate().GetIsComplete() && !response.IsRebuilding
		if response != nil {
			u.reachableUntil = c.loop.Now() + reportTimeout/2
		} else if reply.GetError().GetCode() == wire.Code_CODE_FAILED_PRECONDITION { // The root's record of the cell may have a later epoch.
			c.replacements.queryOwnRecord(&wire.Cell{Id: rootCell}, func() {})
		}
		if response.GetUploadEpoch() != 0 {
			u.upload.advance(response.UploadEpoch, report.Upload)
			u.listingKey, u.isUrgent = nil, true
		} else if response != nil {
			u.upload = directoryUpload{}
			u.handleResponse(response)
		} else if failure := reply.GetError(); failure.GetMessage() != u.lastFailure {
			u.lastFailure = failure.GetMessage()
			c.logger.Warn("report to the root controller failed", "error", u.lastFailure)
		}
		// The next report waits for the commit, which bounds the records in flight.
		c.storage.runAfterCommits(u.finishReport)
	})
}

// reachesRoot reports whether the root has answered one of the last reports.
func (u *rootClient) reachesRoot() bool { return u.cell.loop.Now() < u.reachableUntil }

func (u *rootClient) finishReport() {
	u.isInFlight = false
	switch {
	case u.isUrgent:
		u.scheduleReport(0)
	case u.cell.loop.Now()-u.lastChangeAt < activePeriod:
		u.scheduleReport(activeReportInterval)
	default:
		u.scheduleReport(reportInterval)
	}
}

func (u *rootClient) handleResponse(response *wire.CellReportResponse) {
	c := u.cell
	u.lastFailure, u.announcedRootAddresses = "", nil
	u.clusterVersion = max(u.clusterVersion, clusterversion.Decode(response.ClusterVersion))
	c.adoptSettings(response.Settings)
	header := &wire.DirectoryRecord{Version: response.DirectoryVersion, RootAddresses: response.RootAddresses}
	if u.listingVersion, u.listingKey = response.DirectoryVersion, response.ListingKey; len(u.listingKey) > 0 {
		header.Version = c.directory.header.Version
	}
	var records []systemrange.Record
	if !proto.Equal(header, c.directory.header) {
		c.directory.header = header
		records = append(records, newRecord(directoryKey, header))
	}
	u.updateDirectory(response.Update, records...)
	c.ranges.updateRoute(&wire.Route{Range: response.RootRange.CloneVT()})
	u.isUrgent = u.isUrgent || !response.Update.GetIsComplete()
	c.checkReports()
	if len(u.migrationTargets)+len(u.loadTargets) > 0 {
		c.scheduler.requestPlan()
	}
}

// updateDirectory applies update, commits it together with extraRecords, and passes it on.
func (u *rootClient) updateDirectory(update *wire.RoutingUpdate, extraRecords ...systemrange.Record) {
	c := u.cell
	change, records := c.directory.merge(update)
	c.storage.commit(append(records, extraRecords...)...)
	if len(records) == 0 {
		return
	}
	u.lastChangeAt = c.loop.Now()
	c.feed.publish(change)
	c.coverage.expect(change.Spans)
	u.unconfirmedSpans = slices.DeleteFunc(u.unconfirmedSpans, func(span *wire.Span) bool {
		return !c.directory.isOutdatedBy(&wire.Descriptor{
			StartKey: span.StartKey, EndKey: span.EndKey, Cell: span.Cell, Generation: span.Generation,
		})
	})
	for _, span := range change.Spans {
		c.ranges.reviewSpan(span)
	}
}

// reportMove tells the root about the cell of d, if the directory is out of date. Caches get the span
// only from the directory, and follow the range's route until then. A span that the root never
// recorded would outrank the directory's in a cache, and nothing would replace it if the range moved back.
func (u *rootClient) reportMove(d *wire.Descriptor) {
	if !u.cell.directory.isOutdatedBy(d) {
		return
	}
	span := newSpan(d)
	if slices.ContainsFunc(u.unconfirmedSpans, span.EqualVT) {
		return
	}
	u.unconfirmedSpans = append(slices.DeleteFunc(u.unconfirmedSpans, func(old *wire.Span) bool {
		return bytes.Equal(old.StartKey, span.StartKey) && bytes.Compare(old.EndKey, span.EndKey) <= 0 && old.Generation < span.Generation
	}), span)
	u.scheduleUrgentReport()
}

// dropMigrationTarget stops offers to a cell until the root names it again.
func (u *rootClient) dropMigrationTarget(cell uint32) {
	isDropped := func(target *wire.CellUsage) bool { return target.Cell == cell }
	u.migrationTargets = slices.DeleteFunc(slices.Clone(u.migrationTargets), isDropped)
	u.loadTargets = slices.DeleteFunc(slices.Clone(u.loadTargets), isDropped)
}

// lookUpRange adds another cell's route for a key to the table.
func (u *rootClient) lookUpRange(cell uint32, lookup *wire.LookupRange) {
	if cell == rootCell || cell == u.cell.term.Cell {
		return
	}
	u.caller.Call(&wire.Control{Cell: cell, Body: &wire.Control_LookupRange{LookupRange: lookup}}, time.Second, func(reply *wire.Message) {
		u.cell.ranges.updateRoute(reply.GetControlResponse().GetLookupRange())
	})
}
