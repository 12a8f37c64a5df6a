package placement

import (
	"cmp"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/splitpolicy"
)

// State is what placement may do with a store or witness.
type State uint8

// The states of a node. A node that a summary does not list is Dead.
const (
	// Dead nodes are replaced.
	Dead State = iota
	// Suspect nodes keep what they have and receive nothing.
	Suspect
	// Draining nodes work, receive nothing, and are replaced unless they are in maintenance.
	Draining
	// Live nodes receive work.
	Live
)

func (s State) String() string { return [...]string{"dead", "suspect", "draining", "live"}[s] }

// Node is a store or a witness.
type Node struct {
	ID            uint32
	Machine, Zone string
	Address       string
	State         State
	// IsDeparted marks a Dead node that has lost its ID and is expected back under another. It only
	// keeps its machine and zone in the topology.
	IsDeparted bool
	// CapacityBytes and AvailableBytes describe a store's disk. Both are 0 if unknown.
	CapacityBytes, AvailableBytes uint64
	// IsFull means that the available bytes are down to ReserveBytes, so that the store's ranges take no put.
	IsFull       bool
	ReserveBytes uint64
	// CPUCount is 0 if unknown. The host of a virtual machine takes StealPercent of them.
	CPUCount, StealPercent int
	// IsSaturated means that the store's writes or lookups wait, which can begin below the capacity of its CPUs.
	IsSaturated bool
	// IsOverloadLasting means that NodeUsage.IsNearCapacity has held for longer than a peak lasts.
	IsOverloadLasting bool
	// IsOverloadChronic means that it has held for so long that even slow relief is worth its copies.
	IsOverloadChronic bool
	// IsBulkLoading means that the store has recently received files from an importer.
	IsBulkLoading bool
	// IsLeaderIneligible means that the store works as a follower, but that ranges under its leadership take no write, or are slow.
	IsLeaderIneligible bool
	// IsUnreachableFromCaches implies IsLeaderIneligible, and means that the store must run no controller either.
	IsUnreachableFromCaches bool
	// IsInMaintenance means that the node keeps its ranges and leads none. Its State is not Live.
	IsInMaintenance bool
	// LinkedStores is set for a store that the controller has long failed to reach. It holds the working stores with a link to it.
	LinkedStores []uint32
	// IsRevocationBlocked means that the witness is silent, and that the stores must wait for it until a node returns or is removed.
	IsRevocationBlocked bool
	// UnreachableStores holds the working stores to which this one has no link.
	UnreachableStores []uint32
	// Holders holds the store's position holders that are members, and SilentHolders those that do not answer it.
	// RetiredHolderCount counts its other holders.
	Holders, SilentHolders []uint32
	RetiredHolderCount     int
	// HasUnknownHolders means that the store has LinkedStores and probably holders, but has never reported to this controller.
	HasUnknownHolders bool
	// These are the same for the holders that the store still needs during a change of them.
	PreviousHolders            []uint32
	RetiredPreviousHolderCount int
}

// Load is what one range costs. Rates are per second, and the size is that of one replica.
type Load struct {
	Reads, Writes float64
	// ScanShare is the fraction of Reads that all replicas serve. The leader serves the rest.
	ScanShare float64
	SizeBytes uint64
}

// IsHot reports whether the load makes the range's leader look for split keys. total is the
// usage of all stores, or nil.
func (l Load) IsHot(total *wire.CellUsage) bool {
	return splitpolicy.IsHot(l.Reads, l.Writes, total)
}

// Placement names the nodes of a range.
type Placement struct {
	// Stores holds the voters, without those that a joint configuration is removing.
	Stores []uint32
	// Leader is 0 if unknown.
	Leader    uint32
	Witnesses []uint32
}

// Range is one range of the cell, or one that is moving into it. It is never modified once it is
// in a summary.
type Range struct {
	ID, Generation uint64
	// NextID is the range that starts where this one ends, or 0. If that range has an OriginalID, it is that.
	NextID, OriginalID uint64
	Placement
	Load
	// IsSystem ranges have no witnesses, and are repaired and drained but never balanced.
	IsSystem bool
	// IsRoot marks the only system range that leaves a draining cell.
	IsRoot bool
	// IsConfigurationPending means that the configuration is joint, or that a voter has not applied
	// it. After a restart, such a range can still need the stores that it has replaced.
	IsConfigurationPending bool
	// HasLaggingVoter means that a voter is too far behind to replace another in a majority without an outage.
	HasLaggingVoter bool

	// IsLeaderUnconfirmed means that the store Leader does not itself report that it leads.
	IsLeaderUnconfirmed bool
	// Learners holds the stores that are receiving the range.
	Learners []uint32
	// RecoveryWitnesses holds the addresses to which a system range announces its entries.
	RecoveryWitnesses []string
	// Followers holds the other voters that report Leader as their leader.
	Followers []uint32
	// StoppedStores holds the stores whose replica takes no part in the range. Without a confirmed
	// leader, that includes the voters that have no replica.
	StoppedStores []uint32
	// AbsentStores holds the voters that the descriptor records as absent, which count in no quorum.
	AbsentStores []uint32
	// OldStores holds the voters before a move while its configuration is joint. Those of another cell
	// are also in ForeignStores if they count as working.
	OldStores, ForeignStores []uint32
	// FailedTargets holds the stores to which a move of the range has failed since its last successful operation.
	FailedTargets []uint32
	// TriedSuccessors holds the stores to which Leader has been asked to pass the range, the latest last.
	TriedSuccessors []uint32
	// IsInconsistent means that the replicas differ. The range then moves only for a repair, because
	// copies of the leader's replica would replace those that may be right.
	IsInconsistent bool
	// IsBusy ranges are left alone.
	IsBusy bool
	// Target is set while an operation is in progress or has just succeeded. It is where that
	// operation puts the range, and the load counts there. It has no stores if the range is
	// leaving the cell.
	Target *Placement
	// IsCopying means that the operation is still creating replicas.
	IsCopying bool
	// IsCopyingForLoad implies IsCopying, and means that the operation has the reason ForLoad.
	IsCopyingForLoad bool

	// IsCold means that the load has been negligible from ColdSince on.
	IsCold    bool
	ColdSince time.Duration
	// IsPinned forbids a merge into the left neighbour.
	IsPinned bool
	// MovableAt and MigratableAt are the earliest times at which balancing may move the range
	// within the cell and out of it.
	MovableAt, MigratableAt time.Duration
	// TransferableAt is the same for a change of its leader.
	TransferableAt time.Duration
	// SettledAt is shortly after the range's last split. Until then, a transfer or a move for space could delay the relief of a flood.
	SettledAt time.Duration
	// IsAboutToSplit means that the range has just become hot. Balancing leaves it alone, because
	// a move would block its leader's split, and a transfer would discard the leader's samples.
	IsAboutToSplit bool
	// IsFluctuating means that the load has changed recently, as it does throughout a bulk load. The
	// imbalance may then pass, and a split would outlast it.
	IsFluctuating bool
	// HasUsualLoad means that the range has had about its present load, or more, for longer than a peak lasts.
	HasUsualLoad bool
	// IsCooling means that the load is falling fast, as after a flood has gone on to its next prefix. A move would relieve nothing.
	IsCooling bool
}

// isMemberWorking reports whether the voter or witness id takes part in r. isUp is the state of its node in this cell.
func (r *Range) isMemberWorking(id uint32, isUp bool) bool {
	return (isUp || slices.Contains(r.ForeignStores, id)) && !slices.Contains(r.StoppedStores, id)
}

// Policy holds the thresholds that depend on the size of a deployment. Zero means the default.
type Policy struct {
	// CPUCapacity is the CPU microseconds per second that requests may use on each CPU of a store.
	CPUCapacity float64
	// MinSplitBytes is the smallest range that is split to make balancing finer.
	MinSplitBytes uint64
	// DisableLoadSplits allows such splits only for an imbalance of bytes.
	DisableLoadSplits bool
	// MaxRangeBytes is the size at which stores split a range. Merges stay far below it.
	MaxRangeBytes uint64
	// MergeDelay is how long two nearly empty neighbours must be cold before they merge.
	MergeDelay time.Duration
}

func (p Policy) applyDefaults() Policy {
	p.CPUCapacity = cmp.Or(p.CPUCapacity, defaultCPUCapacity)
	p.MinSplitBytes = cmp.Or(p.MinSplitBytes, 8<<20)
	p.MaxRangeBytes = cmp.Or(p.MaxRangeBytes, splitpolicy.DefaultMaxRangeBytes)
	p.MergeDelay = cmp.Or(p.MergeDelay, defaultMergeDelay)
	return p
}

// Summary is the state of one cell.
type Summary struct {
	Cell              uint32
	Now               time.Duration
	Policy            Policy
	ReplicationFactor int
	Stores, Witnesses []Node
	Ranges            []*Range
	// IsOverloadLasting means that Assessment.IsNearCapacity has held for longer than a peak lasts.
	IsOverloadLasting bool
	// IsOverloadChronic is as in Node.
	IsOverloadChronic bool
	// PeakLoad is the highest recent Assessment.Load.
	PeakLoad float64
	// SaturatedLoad is the highest of the last minute or so with Assessment.IsSaturated, or 0.
	SaturatedLoad float64
	// IsScattering means that an operator is assigning ranges to cells, as before a bulk load.
	IsScattering bool
	// IsControllerPinned keeps the controller on its store, even if another reaches more stores, unless a repair needs that one.
	IsControllerPinned bool
	// IsDraining means that all ranges go to MigrationTargets, and that nothing is balanced or migrates in.
	IsDraining bool

	// Total and the targets come from the root controller's Pairing, and are empty without it.
	// MigrationTargets has its SpaceTargets or DrainTargets.
	Total                         *wire.CellUsage
	MigrationTargets, LoadTargets []*wire.CellUsage
	// Offers are requests of other cells. Each gets a MigrateIn action or is refused by omission.
	Offers []*wire.OfferRange
}

// Kind is the operation of an action.
type Kind uint8

// The kinds of actions.
const (
	// Transfer changes the leader to that of Target.
	Transfer Kind = iota
	// Move changes the stores to those of Target.
	Move
	// ChangeWitnesses changes the witnesses to those of Target.
	ChangeWitnesses
	// Split halves the range's bytes or, with the reason ForLoad, its load.
	Split
	// Merge makes the range absorb its right neighbour, which has the same stores.
	Merge
	// MigrateOut offers the range to Cell.
	MigrateOut
	// MigrateIn grants Target to a range of another cell.
	MigrateIn
)

func (k Kind) String() string {
	return [...]string{"transfer", "move", "witnesses", "split", "merge", "export", "import"}[k]
}

// Reason is why an action is needed.
type Reason string

// The reasons for actions.
const (
	ForRepair    Reason = "repair"
	ForLinks     Reason = "links"
	ForDrain     Reason = "drain"
	ForDiversity Reason = "diversity"
	ForBalance   Reason = "balance"
	ForLoad      Reason = "load"
	ForSpace     Reason = "space"
	ForMerge     Reason = "merge"
)

// Action is one step of a plan. No two actions of a plan involve the same range.
type Action struct {
	Kind   Kind
	Reason Reason
	// Range is from the summary. For a MigrateIn it has only an ID and a load.
	Range *Range
	// Target is the whole placement after the action, unchanged parts included.
	Target Placement
	// Cell is the destination of a MigrateOut.
	Cell uint32
	// Source is this cell's usage just before a MigrateOut.
	Source *wire.CellUsage
}

// Plan returns the actions to start now, most urgent first. It returns none once the cell is
// repaired and balanced.
func Plan(summary *Summary) []Action {
	p := newPlanner(summary)
	p.repairReplicas()
	p.repairWitnesses()
	if summary.IsDraining {
		p.planCellDrain()
		return p.actions
	}
	p.diversifyWitnesses()
	if slices.ContainsFunc(summary.Ranges, p.needsRetiredStore) {
		// The retired disks may yet return, and displace the empty directories that have taken their addresses.
		// Balancing would have given those the majority of other ranges.
		return p.actions
	}
	p.planInboundMigrations()
	p.relieveCell()
	p.relieveStores(false)
	p.planMerges()
	if hasTransfers := p.balanceLeaders(); !hasTransfers { // They may make the copy of a large range needless.
		p.relieveStores(true)
	}
	p.fillOtherCells()
	p.fillStores()
	if p.isIdle() {
		p.splitForTransfers()
	}
	if p.isIdle() {
		p.balanceWitnesses()
	}
	return p.actions
}
