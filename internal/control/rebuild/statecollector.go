package rebuild

import (
	"cmp"
	"maps"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// probeTimeout is how long a node may take to answer from its memory.
const probeTimeout = 3 * time.Second

// stateCollector collects what the stores of a cell know, and follows every address of the cell that they name.
type stateCollector struct {
	cell  uint32
	peers *rpc.Pool
	// stores and isWitnessUp have an element for each address that has been asked. A silent store's is nil.
	stores      map[string]*wire.StoreDescription
	isWitnessUp map[string]bool
	// namedStores has the addresses of all store IDs of the cell that an answer names.
	namedStores  map[uint32]string
	routes       *routing.Table
	cells        routing.CellTable
	memberships  []*wire.MembershipRecord
	pendingCount int
	done         func()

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
		cell: cell, peers: rpc.NewPool(loop), routes: routing.NewTable(),
		stores: map[string]*wire.StoreDescription{}, isWitnessUp: map[string]bool{}, namedStores: map[uint32]string{},
	}
	s.done = func() {
		s.peers.Close()
		done(s)
	}
	s.askStores(addresses...)
}

func (s *stateCollector) call(address string, request *wire.Message, handleReply func(reply *wire.Message)) {
	s.pendingCount++
	s.peers.Get(address).Call(request, probeTimeout, func(reply *wire.Message) {
		handleReply(reply.CloneVT())
		s.pendingCount--
		if s.pendingCount == 0 {
			s.done()
		}
	})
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
		}
		description := cmp.Or(earlier, page)
		switch {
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
	s.cells.UpdateCells(records.Cells...)
	s.rootAddresses = append(s.rootAddresses, records.RootAddresses...)
	s.epoch = max(s.epoch, records.RootEpoch, description.SystemEpochs.GetRootEpoch())
	s.clusterVersion = max(s.clusterVersion, description.ClusterVersion)
	if description.Settings.GetRevision() > s.settings.GetRevision() {
		s.settings = description.Settings
	}
	if description.Cell != s.cell {
		s.cells.UpdateCells(&wire.Cell{Id: description.Cell, ControllerAddresses: description.ControllerAddresses})
		s.askStores(s.cells.GetCell(s.cell).GetControllerAddresses()...)
		return
	}
	s.epoch = max(s.epoch, description.SystemEpochs.GetCellEpoch(), description.EpochFence.GetEpoch())
	s.lastIssuedID = max(s.lastIssuedID, description.LastIssuedId, description.EpochFence.GetLastIssuedId(), records.Membership.GetLastIssuedId())
	s.askStores(description.ControllerAddresses...)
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

// listStores returns the answering stores of the cell, by address.
func (s *stateCollector) listStores() (stores []*wire.StoreDescription) {
	for _, address := range slices.Sorted(maps.Keys(s.stores)) {
		if description := s.stores[address]; description.GetCell() == s.cell {
			stores = append(stores, description)
		}
	}
	return stores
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
