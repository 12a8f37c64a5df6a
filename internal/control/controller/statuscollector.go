package controller

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/placement"
)

// minReplicationFactor replaces the cell's own, which a collector does not learn.
const minReplicationFactor = 3

// StatusCollector assembles the status of a cell without its controller, from the descriptions of the stores
// that answer. The caller adds the nodes that it knows, asks each that ListNodes returns, and
// repeats that until no new one appears. A StatusCollector does no I/O and is not safe for concurrent use.
type StatusCollector struct {
	cell uint32
	// members holds the stores and witnesses by ID. hints holds, by address, the nodes whose ID is
	// unknown. A member at the same address hides a hint.
	members map[uint32]*node
	hints   map[string]*node
	// membership is the newest record that a store had, or nil.
	membership *wire.MembershipRecord
	directory  *routing.SpanMap
	routes     *routing.Table
	// answeringAddresses holds the witnesses and caches that have answered.
	answeringAddresses map[string]bool
}

// NewStatusCollector returns an empty collector of a cell.
func NewStatusCollector(cell uint32) *StatusCollector {
	return &StatusCollector{
		cell: cell, members: map[uint32]*node{}, hints: map[string]*node{}, directory: routing.NewSpanMap(), routes: routing.NewTable(),
		answeringAddresses: map[string]bool{},
	}
}

// NewDescribeRequest returns the request for the first page of a store's description.
func NewDescribeRequest() *wire.Describe {
	return &wire.Describe{RecordPrefixes: []string{membershipKey, cellPrefix, directoryKey}}
}

// AddHint adds a node that was once in the cell, unless its address is known under a name.
func (s *StatusCollector) AddHint(hint *wire.Node) {
	if known := s.hints[hint.Address]; known == nil || hint.Name != "" && known.getName() == hint.Address && !known.isWorking() {
		s.hints[hint.Address] = newNode(&wire.MemberRecord{Node: hint}, 0)
	}
}

// AddMembers adds the nodes that a cache of the cell has listed. list may be nil.
func (s *StatusCollector) AddMembers(list *wire.MemberList) {
	for _, n := range list.GetNodes() {
		if n.Cell == s.cell {
			s.AddHint(n)
		}
	}
}

// AddCell adds the directory's record of any cell.
func (s *StatusCollector) AddCell(record *wire.Cell) {
	if s.directory.UpdateCells(record); record.Id != s.cell {
		return
	}
	s.addHints(wire.NodeRole_NODE_ROLE_STORE, record.ControllerAddresses)
	s.addHints(wire.NodeRole_NODE_ROLE_CACHE, record.CacheAddresses)
}

func (s *StatusCollector) addHints(role wire.NodeRole, addresses []string) {
	for _, address := range addresses {
		s.AddHint(&wire.Node{Role: role, Address: address})
	}
}

// AddAnswer records that the witness or cache at address is running.
func (s *StatusCollector) AddAnswer(address string) { s.answeringAddresses[address] = true }

// AddDescription adds one page from the store at address, which may be in another cell.
func (s *StatusCollector) AddDescription(address string, description *wire.StoreDescription) {
	delete(s.hints, address)
	state := DecodeSurvivingRecords(description)
	for _, record := range state.Cells {
		s.AddCell(record)
	}
	if description.Cell != s.cell {
		s.AddCell(&wire.Cell{Id: description.Cell, ControllerAddresses: append([]string{address}, description.ControllerAddresses...)})
		return
	}
	if state.Membership.GetVersion() > s.membership.GetVersion() {
		s.membership = state.Membership
		for _, record := range s.membership.Members {
			s.addMember(record.Node.Role, &wire.Member{Id: record.Id, Address: record.Node.Address}).MemberRecord = record
		}
	}
	s.addHints(wire.NodeRole_NODE_ROLE_STORE, description.ControllerAddresses)
	store := s.addMember(wire.NodeRole_NODE_ROLE_STORE, description.Store)
	store.Node.Name, store.state = description.Name, placement.Live
	for _, route := range description.Replicas {
		s.addReplica(store, route)
	}
}

func (s *StatusCollector) addMember(role wire.NodeRole, member *wire.Member) *node {
	n := s.members[member.GetId()]
	if n == nil {
		description := &wire.Node{Role: role, Address: member.GetAddress()}
		if hint := s.hints[description.Address]; hint != nil {
			description.Name = hint.Node.Name
		}
		n = newNode(&wire.MemberRecord{Id: member.GetId(), Node: description}, 0)
		n.replicas = map[uint64]reportedReplica{}
		if n.Id == 0 {
			s.hints[description.Address] = n // The store has not joined yet.
		} else {
			s.members[n.Id] = n
		}
	}
	return n
}

func (s *StatusCollector) addReplica(store *node, route *wire.Route) {
	d := route.GetRange()
	if d == nil {
		return
	}
	store.replicas[d.RangeId] = reportedReplica{descriptor: d, isLeader: route.LeaderStoreId == store.Id}
	s.routes.Update(route)
	if s.routes.FindByID(d.RangeId).GetRange().GetGeneration() != d.Generation {
		return
	}
	add := func(role wire.NodeRole, member *wire.Member) {
		if routing.GetIssuingCell(member.GetId()) == s.cell {
			s.addMember(role, member)
		}
	}
	for _, replica := range d.Replicas {
		add(wire.NodeRole_NODE_ROLE_STORE, replica.Store)
	}
	for _, witness := range d.Witnesses {
		add(wire.NodeRole_NODE_ROLE_WITNESS, witness)
	}
}

// ListCells returns the records of all cells that the collector has come across.
func (s *StatusCollector) ListCells() []*wire.Cell { return s.directory.Cells() }

// ListNodes returns the nodes that are known so far.
func (s *StatusCollector) ListNodes() (nodes []*wire.Node) {
	for _, n := range s.listNodes() {
		nodes = append(nodes, n.Node)
	}
	return nodes
}

// listNodes returns the stores, then the witnesses, then the caches.
func (s *StatusCollector) listNodes() []*node {
	nodes, isHidden := slices.Collect(maps.Values(s.members)), map[string]bool{}
	for _, n := range nodes {
		isHidden[n.Node.Address] = true
	}
	for address, hint := range s.hints {
		if !isHidden[address] || hint.isWorking() {
			nodes = append(nodes, hint)
		}
	}
	slices.SortFunc(nodes, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.Node.Role, b.Node.Role), cmp.Compare(a.Id, b.Id), strings.Compare(a.Node.Address, b.Node.Address))
	})
	return nodes
}

// findNode returns a copy of a member in its current state, or nil.
func (s *StatusCollector) findNode(id uint32) *node {
	if n := s.members[id]; n != nil {
		return s.resolveState(*n)
	}
	return nil
}

func (s *StatusCollector) resolveState(n node) *node {
	if !n.isStore() && !n.IsRevoking && s.answeringAddresses[n.Node.Address] {
		n.state = placement.Live
	}
	if n.state == placement.Live && n.IsDraining {
		n.state = placement.Draining
	}
	return &n
}

func (s *StatusCollector) summarizeRange(route *wire.Route) *placement.Range {
	d := route.Range
	summary := &placement.Range{ID: d.RangeId, Placement: getPlacement(route), IsSystem: routing.IsSystem(d)}
	if summarizeReports(summary, route, s.findNode, nil); summary.IsLeaderUnconfirmed {
		summary.Leader = 0
	}
	return summary
}

// isCurrent reports whether route is the newest of a range of the cell.
func (s *StatusCollector) isCurrent(route *wire.Route) bool {
	return route.Range.Cell == s.cell && s.routes.FindByID(route.Range.RangeId) == route
}

// CanElectController reports whether a majority of the voters of the cell's system range answered.
func (s *StatusCollector) CanElectController() bool {
	start, _ := keys.GetSystemSpan(s.cell)
	route := s.routes.Find(start)
	return route != nil && !placement.NewTopology(nil, nil).AssessRange(s.summarizeRange(route), minReplicationFactor, func(id uint32) bool {
		n := s.findNode(id)
		return n != nil && n.isWorking()
	}).IsUnavailable
}

// resolveNodes returns copies of the nodes in their current states.
func (s *StatusCollector) resolveNodes() []*node {
	nodes := s.listNodes()
	for index, n := range nodes {
		nodes[index] = s.resolveState(*n)
	}
	return nodes
}

func (s *StatusCollector) summarizeNodes() (stores, witnesses []placement.Node) {
	return (&membership{nodes: slices.DeleteFunc(s.resolveNodes(), func(n *node) bool { return n.Id == 0 })}).summarize()
}

// GetStatus returns what is known of the cell.
func (s *StatusCollector) GetStatus() *zephyrv1.CellStatus {
	summary := &placement.Summary{Cell: s.cell, ReplicationFactor: minReplicationFactor}
	s.routes.Ascend(nil, func(route *wire.Route) bool {
		if s.isCurrent(route) {
			summary.Ranges = append(summary.Ranges, s.summarizeRange(route))
		}
		return true
	})
	summary.Stores, summary.Witnesses = s.summarizeNodes()
	assessment := placement.Assess(summary)
	status := newCellStatus(s.cell, assessment)
	status.MayLackRanges = true
	for _, n := range s.resolveNodes() {
		var usage placement.NodeUsage
		if n.Id != 0 {
			usage = assessment.Nodes[n.Id]
		}
		// Only a controller can tell that no range needs a node.
		nodeStatus := newMemberStatus(n, usage, false)
		if !n.isWorking() {
			nodeStatus.State = "unreachable"
		}
		status.Nodes = append(status.Nodes, nodeStatus)
	}
	return status
}

// ListRanges answers query as a controller does, from the replicas of the stores that answered.
func (s *StatusCollector) ListRanges(query *wire.ListRanges) *wire.ListRangesResponse {
	routes, nextKey := selectRoutes(s.routes, query)
	response := &wire.ListRangesResponse{NextKey: nextKey}
	topology := placement.NewTopology(s.summarizeNodes())
	for _, route := range routes {
		if s.isCurrent(route) {
			status := newRangeStatus(route, s.summarizeRange(route), minReplicationFactor, topology, s.findNode)
			status.IsLoadUnknown = true
			response.Ranges = append(response.Ranges, status)
		}
	}
	return response
}
