package rebuild

import (
	"cmp"
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	// probeTimeout is how long a node may take to answer from its memory.
	probeTimeout = 3 * time.Second
	// A store that replays its log is asked again after replayPollInterval, for at most replayTimeout.
	replayPollInterval, replayTimeout = 250 * time.Millisecond, 30 * time.Second
)

// stateCollector collects what the stores of a cell know. It follows every address that may lead to another store of the cell or
// to the root range, because any single store may be out of date.
type stateCollector struct {
	loop        event.Loop
	startedAt   time.Duration
	cell        uint32
	peers       *rpc.Pool
	controllers *member.Caller
	// stores and isWitnessUp have an element for each address that has been asked. A silent store's is nil.
	stores      map[string]*wire.StoreDescription
	isWitnessUp map[string]bool
	// namedStores has the addresses of all store IDs of the cell that an answer names.
	namedStores map[uint32]string
	routes      *routing.Table
	cells       routing.CellTable
	memberships []*wire.MembershipRecord
	// onIdle runs once pendingCount, the number of calls in flight, is 0.
	pendingCount int
	onIdle       func()
	// hasController and hasRoot mean that the controller of the cell or the root has confirmed its leadership. The root also
	// counts if it answers a cell or calls a store.
	hasController, hasRoot bool

	// rootAddresses is from the copies of the directory. The other fields are the highest values in any answer.
	rootAddresses       []string
	epoch, lastIssuedID uint32
	maxGeneration       uint64
	settings            *wire.Settings
	clusterVersion      uint32
}

// startStateCollector calls done once every node has answered or timed out. addresses must not be empty.
func startStateCollector(loop event.Loop, cell uint32, addresses []string, done func(*stateCollector)) {
	s := &stateCollector{
		loop: loop, startedAt: loop.Now(), cell: cell, peers: rpc.NewPool(loop), routes: routing.NewTable(),
		stores: map[string]*wire.StoreDescription{}, isWitnessUp: map[string]bool{}, namedStores: map[uint32]string{},
	}
	s.controllers = member.NewCaller(loop, s.getSeeds)
	s.askStores(addresses...)
	s.runWhenIdle(func() {
		s.askControllers(func() {
			s.peers.Close()
			s.controllers.Close()
			done(s)
		})
	})
}

func (s *stateCollector) runWhenIdle(callback func()) {
	if s.pendingCount == 0 {
		callback()
	} else {
		s.onIdle = callback
	}
}

// expectReply counts a call as pending until the returned function has passed its reply to handleReply.
func (s *stateCollector) expectReply(handleReply func(reply *wire.Message)) func(reply *wire.Message) {
	s.pendingCount++
	return func(reply *wire.Message) {
		handleReply(reply.CloneVT())
		if s.pendingCount--; s.pendingCount == 0 {
			s.onIdle()
		}
	}
}

func (s *stateCollector) call(address string, request *wire.Message, handleReply func(reply *wire.Message)) {
	s.peers.Get(address).Call(request, probeTimeout, s.expectReply(handleReply))
}

func (s *stateCollector) callController(control *wire.Control, handleReply func(reply *wire.Message)) {
	s.controllers.Call(control, probeTimeout, s.expectReply(handleReply))
}

// getSeeds returns the stores that may run or know the controller of cell.
func (s *stateCollector) getSeeds(cell uint32) (seeds []string) {
	if cell != rootCell && cell != s.cell {
		return slices.Clone(s.cells.GetCell(cell).GetControllerAddresses())
	}
	return listAddresses(s.listAnsweringStores())
}

// askControllers finds out which controllers run, and what the other cells know of this one. It starts again if that
// has led to further stores.
func (s *stateCollector) askControllers(done func()) {
	storeCount := len(s.listAnsweringStores())
	// Only a controller that confirms its leadership answers these.
	cellQuery := &wire.ListRecoveries{}
	for _, store := range s.listStores() {
		cellQuery.StoreId = cmp.Or(cellQuery.StoreId, store.Store.Id)
	}
	s.callController(&wire.Control{Cell: s.cell, Body: &wire.Control_ListRecoveries{ListRecoveries: cellQuery}}, func(reply *wire.Message) {
		s.hasController = reply.GetError() == nil
	})
	s.callController(&wire.Control{Cell: rootCell, Body: &wire.Control_GetSettings{GetSettings: &wire.GetSettings{}}}, func(reply *wire.Message) {
		s.hasRoot = reply.GetError() == nil
	})
	// A missing controller has now been silent for probeTimeout, so the nodes have noticed its loss.
	s.runWhenIdle(func() {
		s.askCells()
		for _, store := range s.listAnsweringStores() {
			s.refreshLinks(store)
		}
		s.runWhenIdle(func() {
			if len(s.listAnsweringStores()) > storeCount {
				s.askControllers(done)
			} else {
				done()
			}
		})
	})
}

// askCells asks for this cell's record: at the root if that runs, and otherwise at every cell.
func (s *stateCollector) askCells() {
	cells := []uint32{rootCell}
	if !s.hasRoot {
		cells = slices.DeleteFunc(s.listCellIDs(), func(cell uint32) bool { return cell == s.cell && !s.hasController })
	}
	for _, cell := range cells {
		query := &wire.ListCells{}
		if cell != rootCell && cell != s.cell {
			query.BriefForCell = &s.cell
		}
		s.callController(&wire.Control{Cell: cell, Body: &wire.Control_ListCells{ListCells: query}}, func(reply *wire.Message) {
			listing := reply.GetControlResponse().GetListCells()
			s.addCells(listing.GetRecords()...)
			s.epoch, s.hasRoot = max(s.epoch, listing.GetRootEpoch()), s.hasRoot || listing.GetReachesRoot() && !s.hasAnsweringLeader(rootCell)
		})
	}
}

// hasAnsweringLeader reports whether a store has described itself as the leader of the system range of cell. That others reach
// the controller then shows nothing, because a leader answers them for a while after it has lost its majority. Its live peers do.
func (s *stateCollector) hasAnsweringLeader(cell uint32) bool {
	d := s.findSystemRange(cell)
	return d != nil && slices.ContainsFunc(s.listAnsweringStores(), func(store *wire.StoreDescription) bool {
		return slices.ContainsFunc(store.Replicas, func(route *wire.Route) bool {
			return route.Range.RangeId == d.RangeId && route.LeaderStoreId == store.Store.Id
		})
	})
}

// refreshLinks updates which nodes store is in contact with.
func (s *stateCollector) refreshLinks(store *wire.StoreDescription) {
	query := &wire.Describe{StartKey: []byte(keys.UserEnd)}
	s.call(store.Store.Address, wrapRequest(&wire.StoreRequest{Operation: &wire.StoreRequest_Describe{Describe: query}}), func(reply *wire.Message) {
		if current := reply.GetStoreDescription(); current != nil {
			store.LivePeers, store.ReachesController = current.LivePeers, current.ReachesController
			s.hasRoot = s.hasRoot || current.HearsRoot && !s.hasAnsweringLeader(rootCell)
			for _, peer := range store.LivePeers {
				s.addStore(peer)
			}
			if store.Cell == s.cell {
				s.askStores(current.KnownAddresses...)
			}
		}
	})
}

// listCellIDs returns the known cells that have not been removed. It includes this one.
func (s *stateCollector) listCellIDs() []uint32 {
	ids := []uint32{s.cell}
	for _, cell := range s.cells.Cells() {
		if cell.Id != s.cell && cell.State != wire.CellState_CELL_STATE_REMOVED {
			ids = append(ids, cell.Id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (s *stateCollector) addCells(records ...*wire.Cell) {
	s.cells.UpdateCells(records...)
	s.askStores(s.cells.GetCell(s.cell).GetControllerAddresses()...)
}

// addRoot takes a descriptor of the root range, which may be in any cell.
func (s *stateCollector) addRoot(d *wire.Descriptor) {
	s.routes.Update(&wire.Route{Range: d})
	s.epoch = max(s.epoch, routing.GetEpoch(d))
	for _, replica := range d.Replicas {
		s.addStore(replica.Store)
	}
	addresses := listReplicaAddresses(d)
	if s.askStores(addresses...); d.Cell != s.cell {
		s.addCells(&wire.Cell{Id: d.Cell, ControllerAddresses: addresses})
	}
}

func (s *stateCollector) askStores(addresses ...string) {
	for _, address := range addresses {
		if _, isAsked := s.stores[address]; !isAsked {
			s.stores[address] = nil
			s.requestPage(address, controller.NewDescribeRequest(), nil)
		}
	}
}

// requestPage counts a store as silent unless all its pages arrive. earlier has those so far, or is nil.
func (s *stateCollector) requestPage(address string, query *wire.Describe, earlier *wire.StoreDescription) {
	s.call(address, wrapRequest(&wire.StoreRequest{Operation: &wire.StoreRequest_Describe{Describe: query}}), func(reply *wire.Message) {
		page := reply.GetStoreDescription()
		if page == nil {
			return
		}
		if earlier != nil {
			earlier.Replicas = append(earlier.Replicas, page.Replicas...)
			earlier.StoppedRangeIds = append(earlier.StoppedRangeIds, page.StoppedRangeIds...)
		}
		description := cmp.Or(earlier, page)
		switch {
		case page.IsReplaying && s.loop.Now()-s.startedAt < replayTimeout:
			retry := s.expectReply(func(*wire.Message) { s.requestPage(address, controller.NewDescribeRequest(), nil) })
			s.loop.After(replayPollInterval, func() { retry(nil) })
		case len(page.NextKey) > 0 && page.Cell == s.cell:
			s.requestPage(address, &wire.Describe{StartKey: page.NextKey}, description)
		case description.Store.GetAddress() != address: // The caller has another name for it.
			delete(s.stores, address)
			s.askStores(description.Store.GetAddress())
		default:
			s.stores[address] = description
			s.addDescription(description)
		}
	})
}

func (s *stateCollector) askWitness(address string) {
	if _, isAsked := s.isWitnessUp[address]; !isAsked {
		s.isWitnessUp[address] = false
		s.call(address, &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}, func(reply *wire.Message) { s.isWitnessUp[address] = reply.GetError() == nil })
	}
}

func (s *stateCollector) addDescription(description *wire.StoreDescription) {
	records := controller.DecodeSurvivingRecords(description)
	s.addCells(records.Cells...)
	s.rootAddresses = append(s.rootAddresses, records.RootAddresses...)
	s.askStores(slices.Concat(records.RootAddresses, description.ControllerAddresses)...)
	if description.RootRange != nil {
		s.addRoot(description.RootRange)
	}
	if replicas := description.Replicas; len(replicas) > 0 && isRoot(replicas[0].Range) {
		s.addRoot(replicas[0].Range)
	}
	s.epoch = max(s.epoch, records.RootEpoch, description.SystemEpochs.GetRootEpoch())
	s.clusterVersion = max(s.clusterVersion, description.ClusterVersion)
	if description.Settings.GetRevision() > s.settings.GetRevision() {
		s.settings = description.Settings
	}
	if description.Cell != s.cell {
		if description.Store.Id != 0 { // Otherwise its cell may not exist.
			s.addCells(&wire.Cell{Id: description.Cell, ControllerAddresses: description.ControllerAddresses})
		}
		return
	}
	s.epoch = max(s.epoch, description.SystemEpochs.GetCellEpoch(), description.EpochFence.GetEpoch())
	s.lastIssuedID = max(s.lastIssuedID, description.LastIssuedId, description.EpochFence.GetLastIssuedId(), records.Membership.GetLastIssuedId())
	s.askStores(description.KnownAddresses...)
	for _, store := range append(description.PositionHolders, description.Store) {
		s.addStore(store)
	}
	for _, address := range description.WitnessAddresses {
		s.askWitness(address)
	}
	if records.Membership != nil {
		s.memberships = append(s.memberships, records.Membership)
	}
	for _, member := range records.Membership.GetMembers() {
		if member.Node.GetRole() == wire.NodeRole_NODE_ROLE_STORE {
			s.addStore(&wire.Member{Id: member.Id, Address: member.Node.Address})
		}
	}
	for _, route := range description.Replicas {
		s.addReplica(route.Range)
	}
}

func (s *stateCollector) addStore(store *wire.Member) {
	if routing.GetIssuingCell(store.GetId()) == s.cell {
		s.namedStores[store.Id], s.lastIssuedID = store.Address, max(s.lastIssuedID, store.Id)
		s.askStores(store.Address)
	}
}

func (s *stateCollector) addReplica(d *wire.Descriptor) {
	s.routes.Update(&wire.Route{Range: d})
	if routing.IsSystem(d) {
		s.epoch = max(s.epoch, routing.GetEpoch(d))
	} else {
		s.maxGeneration = max(s.maxGeneration, d.Generation)
	}
	for _, replica := range d.Replicas {
		s.addStore(replica.Store)
	}
	for _, witness := range d.Witnesses {
		if routing.GetIssuingCell(witness.Id) == s.cell {
			s.lastIssuedID = max(s.lastIssuedID, witness.Id)
		}
	}
}

// listAnsweringStores returns those of all cells, by address.
func (s *stateCollector) listAnsweringStores() (stores []*wire.StoreDescription) {
	for _, address := range slices.Sorted(maps.Keys(s.stores)) {
		if description := s.stores[address]; description != nil {
			stores = append(stores, description)
		}
	}
	return stores
}

// listStores returns the answering stores of the cell, by address.
func (s *stateCollector) listStores() []*wire.StoreDescription {
	return slices.DeleteFunc(s.listAnsweringStores(), func(store *wire.StoreDescription) bool { return store.Cell != s.cell })
}

// findStore returns the description of store if it has answered under its ID, or nil.
func (s *stateCollector) findStore(store *wire.Member) *wire.StoreDescription {
	if description := s.stores[store.Address]; description.GetStore().GetId() == store.Id {
		return description
	}
	return nil
}

func wrapRequest(request *wire.StoreRequest) *wire.Message {
	return &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}
}

func isRoot(d *wire.Descriptor) bool {
	return routing.IsSystem(d) && keys.GetSystemCell(d.StartKey) == rootCell
}

func listReplicaAddresses(d *wire.Descriptor) (addresses []string) {
	for _, replica := range d.Replicas {
		addresses = append(addresses, replica.Store.Address)
	}
	return addresses
}
