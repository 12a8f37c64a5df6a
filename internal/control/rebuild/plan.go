package rebuild

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

const (
	// idGap exceeds the node IDs that a lost controller can have issued without the knowledge of any surviving store.
	idGap = 1024
	// maxMissedRecoveryCount exceeds the recoveries of one key during one epoch.
	maxMissedRecoveryCount = 256
	// minVersionInterval is shorter than any range takes for a write.
	minVersionInterval = time.Microsecond
	// maxJoinAddressCount keeps the record small in a cluster of many cells.
	maxJoinAddressCount = 9
	rootCell            = 0
)

// versionClockOrigin precedes every rebuild.
var versionClockOrigin = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

// ErrNotLost means that neither range needs a rebuild.
var ErrNotLost = errors.New("nothing to rebuild")

// Options names the cell of a rebuild.
type Options struct {
	Cell uint32
	// Addresses are native addresses of stores: all that have survived, and the empty ones that may become voters.
	Addresses []string
	// HasRoot puts a lost root range in the cell. It is not needed if an answering store knows that the range was there.
	HasRoot bool
}

// Plan is a rebuild that has changed nothing yet.
type Plan struct {
	stateCollector *stateCollector
	clusterID      uint64
	fence          *wire.EpochFence
	// voters starts with the store that creates the ranges. An empty store's description has the ID that it gets.
	voters, emptyVoters []*wire.StoreDescription
	// members has the answering stores with an ID of their own.
	members       []*wire.StoreDescription
	lostStores    []*wire.Member
	lostWitnesses []string
}

// MakePlan calls done with a plan, or with the reason why there is none. loop must have the ID of the cluster.
func MakePlan(loop event.Loop, options Options, done func(*Plan, error)) {
	startStateCollector(loop, options.Cell, options.Addresses, func(s *stateCollector) {
		p := &Plan{stateCollector: s, clusterID: loop.GetIdentity().ClusterID}
		p.fence = &wire.EpochFence{
			Epoch:        max(s.epoch, controller.GetCellEpoch(s.cells.GetCell(s.cell))) + 1,
			IncludesCell: !s.hasController && !s.hasMajority(s.cell),
			IncludesRoot: !s.hasRoot && (options.HasRoot || s.showsRoot()) && !s.hasMajority(rootCell),
		}
		if err := p.complete(); err != nil {
			done(nil, err)
		} else {
			done(p, nil)
		}
	})
}

// findSystemRange returns the newest descriptor of the system range of cell, or nil.
func (s *stateCollector) findSystemRange(cell uint32) *wire.Descriptor {
	start, _ := keys.GetSystemSpan(cell)
	return s.routes.Find(start).GetRange()
}

// hasMajority reports whether a quorum of the system range of cell has answered with a working replica that no fence has replaced.
func (s *stateCollector) hasMajority(cell uint32) bool {
	d := s.findSystemRange(cell)
	if d == nil || slices.ContainsFunc(s.listAnsweringStores(), func(store *wire.StoreDescription) bool { return routing.IsOfEarlierEpoch(d, store.SystemEpochs) }) {
		return false
	}
	return routing.HasQuorum(d, func(replica *wire.Replica) bool {
		store := s.findStore(replica.Store)
		return slices.ContainsFunc(store.GetReplicas(), func(route *wire.Route) bool { return route.Range.RangeId == d.RangeId }) &&
			!slices.Contains(store.StoppedRangeIds, d.RangeId)
	})
}

// showsRoot reports whether an answer puts the root range in the cell.
func (s *stateCollector) showsRoot() bool {
	if d := s.findSystemRange(rootCell); d != nil {
		return d.Cell == s.cell
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(s.namedStores)), func(address string) bool { return slices.Contains(s.rootAddresses, address) }) ||
		slices.ContainsFunc(s.listStores(), func(store *wire.StoreDescription) bool { return store.EpochFence.GetIncludesRoot() })
}

func (p *Plan) complete() error {
	s := p.stateCollector
	p.members = slices.DeleteFunc(s.listStores(), func(store *wire.StoreDescription) bool { return store.Store.Id == 0 })
	refusal := clusterversion.Require(clusterversion.Decode(s.clusterVersion), clusterversion.V5, `"zephyr rebuild"`)
	gapEndID := s.lastIssuedID + idGap + 2*idGap*s.countMissedRebuilds()
	switch {
	case len(p.members) == 0:
		return fmt.Errorf("no store of cell %d that has data answers", s.cell)
	case refusal != nil:
		return errors.New(`a rebuild needs a cluster that is finalized at version 5; use "zephyr salvage"`)
	case s.cells.GetCell(s.cell).GetState() == wire.CellState_CELL_STATE_REMOVED:
		return fmt.Errorf("cell %d has left the cluster, and other cells have its keys", s.cell)
	case !p.fence.IncludesCell && !p.fence.IncludesRoot:
		return fmt.Errorf("%w: the system range of cell %d has a majority of its voters, and the root range has one too or is not known to be in that cell", ErrNotLost, s.cell)
	case p.fence.Epoch > controller.MaxEpoch || gapEndID+idGap > routing.NewNodeID(s.cell, routing.MaxSerial):
		return fmt.Errorf("cell %d has used up its epochs or its node IDs", s.cell)
	}
	if err := cmp.Or(p.checkAnswers(), p.chooseVoters()); err != nil || !p.fence.IncludesCell {
		return err
	}
	p.fence.LastIssuedId = gapEndID
	for _, store := range p.emptyVoters {
		p.fence.LastIssuedId++
		store.Store.Id = p.fence.LastIssuedId
	}
	p.fence.ControllerAddresses = listAddresses(p.voters)
	for _, id := range slices.Sorted(maps.Keys(s.namedStores)) {
		if store := (&wire.Member{Id: id, Address: s.namedStores[id]}); s.findStore(store) == nil {
			p.lostStores = append(p.lostStores, store)
		}
	}
	p.lostWitnesses = slices.DeleteFunc(slices.Sorted(maps.Keys(s.isWitnessUp)), func(address string) bool { return s.isWitnessUp[address] })
	return nil
}

// countMissedRebuilds returns at least how many rebuilds of the cell its answering stores took no part in. Each has left a
// gap of IDs, and has issued IDs after that.
func (s *stateCollector) countMissedRebuilds() uint32 {
	joinedEpoch, lastEpoch := routing.GetEpoch(s.findSystemRange(s.cell)), controller.GetCellEpoch(s.cells.GetCell(s.cell))
	for _, store := range s.listStores() {
		joinedEpoch, lastEpoch = max(joinedEpoch, store.EpochFence.GetEpoch()), max(lastEpoch, store.SystemEpochs.GetCellEpoch())
	}
	return max(lastEpoch, joinedEpoch) - joinedEpoch
}

// checkAnswers returns an error if an answer is incomplete, or shows contact with a store or controller that the plan would
// give up. The command's own host may be the one that is cut off.
func (p *Plan) checkAnswers() error {
	const advice = "; run the command on a host that reaches all stores, or stop the lost ones"
	s := p.stateCollector
	for _, store := range s.listAnsweringStores() {
		if store.IsReplaying {
			return fmt.Errorf("store %s is still replaying its log; repeat the command when it has finished", store.Store.Address)
		}
		if p.fence.IncludesCell && store.Cell == s.cell && store.ReachesController && !s.hasAnsweringLeader(s.cell) {
			return fmt.Errorf("the system range of cell %d is not lost: its controller answers %s"+advice, s.cell, store.Store.Address)
		}
		for _, peer := range store.LivePeers {
			isGivenUp := p.fence.IncludesCell && routing.GetIssuingCell(peer.Id) == s.cell ||
				p.fence.IncludesRoot && slices.ContainsFunc(s.findSystemRange(rootCell).GetReplicas(), func(replica *wire.Replica) bool { return replica.Store.Id == peer.Id })
			if isGivenUp && s.findStore(peer) == nil {
				return fmt.Errorf("store %s is not lost: %s exchanges heartbeats with it"+advice, peer.Address, store.Store.Address)
			}
		}
	}
	return nil
}

// chooseVoters prefers the stores with an ID. Only the rebuild of the cell's own range can issue one.
func (p *Plan) chooseVoters() error {
	candidates, voterCount := p.members, p.stateCollector.getReplicaCount()
	if p.fence.IncludesCell {
		candidates = p.stateCollector.listStores()
	}
	nodes, costs := make([]placement.Node, len(candidates)), map[uint32]float64{}
	for index, store := range candidates {
		nodes[index] = placement.Node{ID: uint32(index + 1), Machine: store.Machine, Zone: store.Zone, State: placement.Live}
		if store.Store.Id == 0 {
			costs[nodes[index].ID] = 1
		}
	}
	for _, id := range placement.PickNodes(nodes, voterCount, nil, costs) {
		store := candidates[id-1]
		if p.voters = append(p.voters, store); store.Store.Id == 0 {
			p.emptyVoters = append(p.emptyVoters, store)
		}
	}
	if len(p.voters) < voterCount {
		return fmt.Errorf("the rebuild needs %d stores of cell %d, and has %s; start stores on empty directories, and list them in --join",
			voterCount, p.stateCollector.cell, strings.Join(listAddresses(candidates), ", "))
	}
	return nil
}

// getReplicaCount returns 5 if most ranges have that many voters, and otherwise 3.
func (s *stateCollector) getReplicaCount() int {
	balance := 0
	s.routes.Ascend(nil, func(route *wire.Route) bool {
		switch {
		case !routing.IsSettled(route.Range):
		case len(route.Range.Replicas) >= 5:
			balance++
		default:
			balance--
		}
		return true
	})
	if balance > 0 {
		return 5
	}
	return 3
}

func listAddresses(stores []*wire.StoreDescription) (addresses []string) {
	for _, store := range stores {
		addresses = append(addresses, store.Store.Address)
	}
	return addresses
}

// listCreations returns the requests that create the new ranges.
func (p *Plan) listCreations() (creations []*wire.CreateSystemRange) {
	s := p.stateCollector
	bootstrap := &wire.Bootstrap{ClusterId: p.clusterID, Cell: s.cell, ClusterVersion: s.clusterVersion}
	for _, store := range p.voters {
		bootstrap.Stores, bootstrap.Incarnations = append(bootstrap.Stores, store.Store), append(bootstrap.Incarnations, store.Incarnation)
	}
	state := controller.RebuiltState{Epoch: p.fence.Epoch, Bootstrap: bootstrap, Settings: s.settings, Cells: s.cells.Cells()}
	addCreation := func(cell uint32, records []*wire.SystemRecord) {
		d := &wire.Descriptor{Generation: uint64(p.fence.Epoch)*routing.RecoveryGenerationGap + 1, Cell: s.cell, WitnessEpoch: 1, StateMachineVersion: s.clusterVersion}
		d.StartKey, d.EndKey = keys.GetSystemSpan(cell)
		routing.AssignVoters(d, bootstrap.Stores)
		creations = append(creations, &wire.CreateSystemRange{Range: d, Records: records})
	}
	if p.fence.IncludesRoot {
		addCreation(rootCell, state.EncodeRootRecords())
	}
	if p.fence.IncludesCell {
		rootAddresses := slices.Compact(slices.Sorted(slices.Values(s.rootAddresses)))
		if root := s.findSystemRange(rootCell); p.fence.IncludesRoot {
			rootAddresses = listAddresses(p.voters)
		} else if root != nil {
			rootAddresses = listReplicaAddresses(root)
		}
		if !p.fence.IncludesRoot && !s.showsRoot() {
			bootstrap.JoinAddresses = s.listForeignAddresses()
		}
		addCreation(s.cell, state.EncodeCellRecords(p.newMembership(), rootAddresses))
	}
	return creations
}

// listForeignAddresses returns stores of other cells, which lead to the root.
func (s *stateCollector) listForeignAddresses() (addresses []string) {
	for _, cell := range s.cells.Cells() {
		if cell.Id != s.cell && cell.State != wire.CellState_CELL_STATE_REMOVED && len(addresses) < maxJoinAddressCount {
			addresses = append(addresses, cell.ControllerAddresses...)
		}
	}
	return addresses
}

func (p *Plan) newMembership() *wire.MembershipRecord {
	s := p.stateCollector
	// A lost replica may have merged with a range that was recovered once more than any known one.
	record := &wire.MembershipRecord{LastIssuedId: p.fence.LastIssuedId, MaxMergedGeneration: s.maxGeneration + routing.RecoveryGenerationGap}
	record.RestoreVersion = s.cells.GetCell(s.cell).GetRestoreVersion()
	for _, surviving := range s.memberships {
		record.MaxMergedGeneration = max(record.MaxMergedGeneration, surviving.MaxMergedGeneration)
		record.RestoreVersion = max(record.RestoreVersion, surviving.RestoreVersion)
		record.MaxLeaseMilliseconds = max(record.MaxLeaseMilliseconds, surviving.MaxLeaseMilliseconds)
	}
	// The versions of a later recovery must exceed those that the missed epochs have issued. If no node knows of those, only the clock does.
	record.RestoreVersion += uint64(max(0, s.loop.WallTime().Sub(versionClockOrigin)/minVersionInterval))
	record.MaxMergedGeneration += uint64(s.countMissedRebuilds()) * maxMissedRecoveryCount * routing.RecoveryGenerationGap
	for _, store := range slices.Concat(p.members, p.emptyVoters) {
		record.Members = append(record.Members, &wire.MemberRecord{Id: store.Store.Id, Incarnation: store.Incarnation, Node: &wire.Node{
			Role: wire.NodeRole_NODE_ROLE_STORE, Cell: s.cell, Name: store.Name, Address: store.Store.Address, Machine: store.Machine, Zone: store.Zone,
		}})
	}
	slices.SortFunc(record.Members, func(a, b *wire.MemberRecord) int { return int(a.Id) - int(b.Id) })
	for _, store := range p.listDepartedStores() {
		record.DepartedMembers = append(record.DepartedMembers, &wire.MemberRecord{Id: store.Id, Node: &wire.Node{
			Role: wire.NodeRole_NODE_ROLE_STORE, Cell: s.cell, Address: store.Address,
		}})
	}
	record.ForeignRecoveries = s.listRecoveries()
	return record
}

// listDepartedStores returns the lost stores, and with ID 0 the other silent addresses, at which the cell may have had one.
func (p *Plan) listDepartedStores() []*wire.Member {
	departed := slices.Clone(p.lostStores)
	for _, address := range slices.Sorted(maps.Keys(p.stateCollector.stores)) {
		isLost := slices.ContainsFunc(p.lostStores, func(store *wire.Member) bool { return store.Address == address })
		if p.stateCollector.stores[address] == nil && !isLost {
			departed = append(departed, &wire.Member{Address: address})
		}
	}
	return departed
}

// listRecoveries returns a wire.RecoveryList that supersedes every replica from before a recovery of its keys.
func (s *stateCollector) listRecoveries() (spans []*wire.Span) {
	s.routes.Ascend([]byte(keys.UserStart), func(route *wire.Route) bool {
		d := route.Range
		span := &wire.Span{StartKey: d.StartKey, EndKey: d.EndKey, Generation: routing.CountRecoveries(d.Generation) * routing.RecoveryGenerationGap}
		switch last := len(spans) - 1; {
		case span.Generation == 0:
		case last >= 0 && spans[last].Generation == span.Generation && bytes.Equal(spans[last].EndKey, span.StartKey):
			spans[last].EndKey = span.EndKey
		default:
			spans = append(spans, span)
		}
		return true
	})
	return spans
}
