package controller

import (
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/placement"
	"github.com/zephyrline/zephyr/internal/control/settings"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// maxRetainedChanges is how far a cell can lag and still catch up without a full listing.
	// The changes are persistent, so a new root controller does not resend the map to every cell.
	maxRetainedChanges = 8192
	// usageTimeout is how long a cell's summary counts, and how long a new root controller waits
	// for the cells that it has not heard from.
	usageTimeout    = 3 * time.Second
	pairingInterval = 100 * time.Millisecond
)

// rootController owns the directory. It keeps nothing per connection: each cell polls it with a
// report, and the response carries the changes that the cell lacks.
type rootController struct {
	*environment
	directory *directory
	// changes holds the newest changes, oldest first. The last made the directory's version.
	changes []*wire.RoutingUpdate
	// founders identifies the cell that first reported each cell number.
	founders map[uint32]uint64
	// storeAddresses has the committed CellReport.store_addresses of each cell.
	storeAddresses map[uint32][]string

	startedAt time.Duration
	summaries map[uint32]cellSummary
	pairedAt  time.Duration
	pairing   placement.Pairing
	caller    *member.Caller
	stores    *rpc.Pool
	// limitUsages is the sum over the cells at limitsSummedAt.
	limitUsages    []*wire.LimitUsage
	limitsSummedAt time.Duration
}

type cellSummary struct {
	usage          *wire.CellUsage // nil if the cell takes no part in moves
	limitUsages    []*wire.LimitUsage
	receivedAt     time.Duration
	lostCells      []uint32
	storeAddresses []string
	mayLackRanges  bool
}

func newRootController(env *environment, state *persistentState) *rootController {
	c := &rootController{
		environment: env, directory: state.directory, changes: state.changes, founders: state.founders, storeAddresses: state.storeAddresses,
		startedAt: env.loop.Now(), summaries: map[uint32]cellSummary{}, stores: rpc.NewPool(env.loop),
	}
	if c.directory.header.Version == 0 {
		first := env.term.Bootstrap
		c.addCell(first.Cell, first.Incarnations[0])
		c.updateDirectory(&wire.RoutingUpdate{Spans: []*wire.Span{{
			StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd), Cell: first.Cell,
		}}})
	}
	c.publishMetrics()
	c.caller = member.NewCaller(c.loop, func(cell uint32) []string { return c.directory.GetCell(cell).GetControllerAddresses() })
	event.Every(c.loop, usageTimeout, func() bool {
		c.announceToSilentCells()
		return true
	})
	return c
}

// announceToSilentCells reaches a cell that was down while all the cells that it knows were removed. It also reaches
// the outdated survivor of a cell, whose rebuild would otherwise replace a root range that has since left it.
func (c *rootController) announceToSilentCells() {
	for _, cell := range c.directory.listCells() {
		if c.loop.Now()-max(c.startedAt, c.summaries[cell.Id].receivedAt) >= usageTimeout {
			announcement := &wire.Control_AnnounceRoot{AnnounceRoot: &wire.AnnounceRoot{Addresses: c.getAddresses()}}
			c.caller.Call(&wire.Control{Cell: cell.Id, Body: announcement}, reportTimeout, func(*wire.Message) {})
			addresses := c.summaries[cell.Id].storeAddresses
			if len(addresses) == 0 { // The cell has not reported to this leader.
				addresses = c.storeAddresses[cell.Id]
			}
			for _, address := range addresses {
				request := &wire.Message{Body: &wire.Message_Control{Control: &wire.Control{Cell: cell.Id, Body: announcement}}}
				c.stores.Get(address).Call(request, reportTimeout, func(*wire.Message) {})
			}
		}
	}
}

func (c *rootController) handleRequest(r request, control *wire.Control) {
	switch body := control.Body.(type) {
	case *wire.Control_CellReport:
		if err := c.loop.GetIdentity().CheckPeerVersion(r.conn.GetPeerVersion()); err != nil {
			c.handleOutdatedReport(r, body.CellReport, err)
		} else {
			c.handleCellReport(r, body.CellReport)
		}
	case *wire.Control_FinalizeUpgrade:
		c.handleFinalizeUpgrade(r, body.FinalizeUpgrade)
	case *wire.Control_GetSettings:
		c.replyWithSettings(r)
	case *wire.Control_ChangeSetting:
		c.handleChangeSetting(r, body.ChangeSetting)
	case *wire.Control_ChangeLimit:
		c.handleChangeLimit(r, body.ChangeLimit)
	case *wire.Control_ReplaceCell:
		c.handleReplaceCell(r, body.ReplaceCell)
	case *wire.Control_ListCells:
		if failure := c.checkUploads(); failure != nil { // "zephyr init" could take the number of a cell that is not listed yet.
			r.send(failure)
		} else {
			c.directory.handleListCells(r, body.ListCells, false)
		}
	default:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "the root controller does not accept %T", body)
	}
}

func (c *rootController) handleClose(event.Conn) {}

func (c *rootController) stop() {
	c.caller.Close()
	c.stores.Close()
	c.metrics.clearRoot()
}

func (c *rootController) handleCellReport(r request, report *wire.CellReport) {
	cell := report.GetCell().GetId()
	founder, isKnown := c.founders[cell]
	isRebuilt := GetCellEpoch(report.GetCell()) > GetCellEpoch(c.directory.GetCell(cell))
	switch {
	case report.GetClusterId() != c.term.Bootstrap.ClusterId:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "cell %d belongs to cluster %016x, not %016x",
			cell, report.GetClusterId(), c.term.Bootstrap.ClusterId)
		return
	case cell == rootCell || cell > routing.MaxCell:
		r.fail(wire.Code_CODE_INVALID_ARGUMENT, "cell number %d is not between 1 and %d", cell, routing.MaxCell)
		return
	case isKnown && founder != report.FounderIncarnation && !isRebuilt || GetCellEpoch(report.Cell) < GetCellEpoch(c.directory.GetCell(cell)):
		r.fail(wire.Code_CODE_FAILED_PRECONDITION, "the cluster already has another cell with number %d", cell)
		return
	case report.DirectoryVersion > c.directory.header.Version:
		r.fail(wire.Code_CODE_UNAVAILABLE, "directory version %d is from a later root controller", report.DirectoryVersion)
		return
	case !isKnown && c.getEpoch() > 0 && !c.handleUpload(r, report.Upload):
		return
	case !isKnown || isRebuilt:
		c.addCell(cell, report.FounderIncarnation)
	}
	update := &wire.RoutingUpdate{Spans: report.Spans}
	if record := c.directory.GetCell(cell); record.GetState() != wire.CellState_CELL_STATE_REMOVED {
		update.Cells = []*wire.Cell{report.Cell}
	} else if isRebuilt && routing.IsReplaced(record) { // The rebuild has reached no other cell. The replacement must outrank its epoch too.
		record = record.CloneVT()
		record.Version, update = report.Cell.Version|lastCellVersionBits, &wire.RoutingUpdate{Cells: []*wire.Cell{record}}
	}
	c.updateDirectory(update)
	c.summaries[cell] = cellSummary{
		usage: report.Usage, limitUsages: report.LimitUsages, receivedAt: c.loop.Now(), lostCells: report.LostCells, storeAddresses: report.StoreAddresses,
		mayLackRanges: report.MayLackRanges,
	}
	c.saveStoreAddresses(cell, report.StoreAddresses)
	c.assignRemainingKeys()
	c.pairCells()

	c.outrankRevision(report.SettingsRevision)
	response := c.getMissingChanges(report)
	response.IsRebuilding = c.isRebuilding()
	response.Settings = settings.GetIfNewer(c.settings, report.SettingsRevision)
	response.RootAddresses, response.Total, response.MigrationTargets = c.getAddresses(), c.pairing.Total, c.pairing.SpaceTargets[cell]
	response.LimitUsages, response.CellWithMissingKeys = c.sumLimitUsages(), c.findCellWithMissingKeys(report.Cell)
	response.RootRange, response.ClusterVersion = c.term.Range.GetDescriptor(), c.getClusterVersion().Encode()
	if report.Cell.State == wire.CellState_CELL_STATE_DRAINING {
		response.MigrationTargets = c.pairing.DrainTargets
	} else {
		response.LoadTargets = c.pairing.LoadTargets[cell]
	}
	c.storage.runAfterCommits(func() {
		r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_CellReport{CellReport: response}})
	})
}

func (c *rootController) addCell(cell uint32, founder uint64) {
	c.logger.Info("adding a cell", "cell", cell)
	c.founders[cell] = founder
	c.storage.commit(systemrange.Record{Key: newNumberKey(founderPrefix, uint64(cell)), Value: encodeNumber(founder)})
}

// saveStoreAddresses lets the next leader announce itself to a cell that has fallen silent before its term.
func (c *rootController) saveStoreAddresses(cell uint32, addresses []string) {
	if c.getClusterVersion() < clusterversion.V6 || slices.Equal(addresses, c.storeAddresses[cell]) {
		return
	}
	record := newRecord(newNumberKey(storesPrefix, uint64(cell)), &wire.CellReport{StoreAddresses: addresses})
	c.storeAddresses[cell] = addresses
	c.storage.commit(record)
}

func (c *rootController) updateDirectory(update *wire.RoutingUpdate) {
	change, records := c.directory.merge(update)
	if len(records) == 0 {
		return
	}
	header := c.directory.header
	header.Version++
	records = append(records, newRecord(directoryKey, header), newRecord(newNumberKey(changePrefix, header.Version), change))
	if c.changes = append(c.changes, change); len(c.changes) > maxRetainedChanges {
		c.changes = c.changes[1:]
		records = append(records, systemrange.Record{Key: newNumberKey(changePrefix, header.Version-maxRetainedChanges)})
	}
	c.storage.commit(records...)
	c.publishMetrics()
}

// getMissingChanges returns the next changes after the cell's version or, if they are no longer
// retained, the next page of the whole directory. After the last page the cell continues with the
// changes since the first.
func (c *rootController) getMissingChanges(report *wire.CellReport) *wire.CellReportResponse {
	update := &wire.RoutingUpdate{}
	response := &wire.CellReportResponse{Update: update, DirectoryVersion: report.DirectoryVersion}
	version := c.directory.header.Version
	missingCount := version - report.DirectoryVersion
	switch {
	case len(report.ListingKey) > 0:
		update.Spans, response.ListingKey = c.directory.ExportSpans(report.ListingKey)
	case missingCount > uint64(len(c.changes)):
		update.Cells, response.DirectoryVersion = c.directory.Cells(), version
		update.Spans, response.ListingKey = c.directory.ExportSpans(nil)
	default:
		for _, change := range c.changes[len(c.changes)-int(missingCount):] {
			if len(update.Spans)+len(update.Cells) >= routing.SpansPerUpdate {
				break
			}
			update.Spans, update.Cells = append(update.Spans, change.Spans...), append(update.Cells, change.Cells...)
			response.DirectoryVersion++
		}
	}
	update.IsComplete = response.ListingKey == nil && response.DirectoryVersion == version
	return response
}

func (c *rootController) pairCells() {
	now := c.loop.Now()
	if now-c.pairedAt < pairingInterval || len(c.summaries) < len(c.directory.listCells()) && now-c.startedAt < usageTimeout {
		return
	}
	var usages []*wire.CellUsage
	for _, cell := range c.directory.Cells() {
		if summary := c.summaries[cell.Id]; isInService(cell.State) && summary.usage != nil && now-summary.receivedAt < usageTimeout {
			usages = append(usages, summary.usage)
		}
	}
	c.pairedAt = now
	c.pairing = placement.PairCells(usages, c.config.Policy)
}

func (c *rootController) publishMetrics() {
	c.metrics.cells.Set(float64(len(c.directory.listCells())))
	c.metrics.spans.Set(float64(c.directory.Len()))
}
