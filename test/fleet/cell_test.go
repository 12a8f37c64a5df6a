package fleet

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

const (
	zoneCount = 3
	// The sizes of a value and a LIST page give the 500 bytes per operation of workloads/main.json.
	valueBytes, pageBytes = 150, 25 << 10
	commitTime            = 8 * time.Millisecond
	// After the loss of a zone, the other stores take electionTime to lead its ranges, and the
	// controller unlistTime to unlist its cache.
	electionTime, unlistTime = 800 * time.Millisecond, 3 * time.Second
	bucketPrefix             = "bucket-"
	bucketDigitCount         = 7
)

var storedValue, storedPage = keys.AppendValue(nil, 1, 1, make([]byte, valueBytes)), make([]byte, pageBytes)

// formatBucket returns the bucket of a range. Adjacent ranges are in different cells, so each is a span.
func formatBucket(rangeIndex int) string {
	return fmt.Sprintf("%s%0*d", bucketPrefix, bucketDigitCount, rangeIndex)
}

func parseRangeIndex(key []byte) int {
	rangeIndex, _ := strconv.Atoi(string(key[len(bucketPrefix):][:bucketDigitCount]))
	return rangeIndex
}

func (f *fleet) getSpan(rangeIndex int) *wire.Span {
	const splitKey = "events/2027/01/08/part-000000" // It precedes the keys that clients use.
	return &wire.Span{
		StartKey: keys.Encode(formatBucket(rangeIndex), splitKey), EndKey: keys.Encode(formatBucket(rangeIndex+1), splitKey),
		Cell: uint32(1 + rangeIndex%f.cellCount), Generation: 1,
	}
}

// modelCell is the stores, witnesses and controller of one cell. Every key exists and never changes.
type modelCell struct {
	fleet             *fleet
	id                uint32
	stores, witnesses []*wire.Member
	witnessProcesses  []*simloop.Process
	// leaderZone has the controller and the leaders of all ranges.
	leaderZone  int
	term        uint64
	subscribers []event.Conn
}

func (f *fleet) startCell(id uint32) {
	c := &modelCell{fleet: f, id: id, leaderZone: int(id) % zoneCount, term: 1}
	record := &wire.Cell{Id: id, Version: 1}
	for zone := range zoneCount {
		store := c.startMember("store", zone, 1, func(conn event.Conn, request *wire.Message) { c.serveStore(zone, conn, request) })
		c.stores, c.witnesses = append(c.stores, store), append(c.witnesses, c.startMember("witness", zone, 1+zoneCount, c.serveWitness))
		c.witnessProcesses = append(c.witnessProcesses, f.zones[zone][len(f.zones[zone])-1])
		record.ControllerAddresses = append(record.ControllerAddresses, store.Address)
		record.CacheAddresses = append(record.CacheAddresses, formatAddress("cache", id, zone))
	}
	f.cells, f.records = append(f.cells, c), append(f.records, record)
}

func formatAddress(role string, cell uint32, zone int) string {
	return fmt.Sprintf("%s-%d.zone-%d:7401", role, cell, zone)
}

func (c *modelCell) startMember(role string, zone, firstSerial int, handle simloop.HandlerFunc) *wire.Member {
	member := &wire.Member{Id: routing.NewNodeID(c.id, uint32(firstSerial+zone)), Address: formatAddress(role, c.id, zone)}
	process := c.fleet.startServer(member.Address, zone)
	process.SetIdentity(event.Identity{ClusterID: clusterID, NodeID: member.Id})
	process.Listen(rpc.Serve(handle))
	return member
}

// serveWitness redirects the heartbeat of a cache that has lost its controller, as a real witness does.
func (c *modelCell) serveWitness(conn event.Conn, request *wire.Message) {
	if request.GetCheckRequest() != nil {
		serveCheck(conn, request)
		return
	}
	rpc.Reply(conn, request, rpc.WrapError(&wire.Error{Code: wire.Code_CODE_UNAVAILABLE, RedirectAddresses: []string{c.stores[c.leaderZone].Address}}))
}

func serveCheck(conn event.Conn, request *wire.Message) {
	response := &wire.CheckResponse{}
	for range request.GetCheckRequest().KeyHashes {
		response.Bounds = append(response.Bounds, uint64(routing.InitialPosition))
	}
	rpc.Reply(conn, request, &wire.Message{Body: &wire.Message_CheckResponse{CheckResponse: response}})
}

func (c *modelCell) serveStore(zone int, conn event.Conn, request *wire.Message) {
	switch {
	case request.GetReadRequest() != nil:
		serveRead(conn, request)
	case zone != c.leaderZone:
		rpc.Reply(conn, request, rpc.WrapError(&wire.Error{Code: wire.Code_CODE_NOT_LEADER, RedirectAddresses: []string{c.stores[c.leaderZone].Address}}))
	case request.GetWriteRequest() != nil:
		c.fleet.world.After(commitTime, func() { serveWrite(conn, request) })
	default:
		rpc.Reply(conn, request, &wire.Message{Body: &wire.Message_ControlResponse{ControlResponse: c.serveControl(conn, request.GetControl())}})
	}
}

func replyWithGrant(conn event.Conn, request *wire.Message, heldTime time.Duration, reply *wire.Message) {
	admission.WriteGrant(reply, heldTime, 0, 0)
	rpc.Reply(conn, request, reply)
}

func serveRead(conn event.Conn, request *wire.Message) {
	response := &wire.ReadResponse{Position: uint64(routing.InitialPosition)}
	for range request.GetReadRequest().Keys {
		response.Values = append(response.Values, storedValue)
	}
	if request.GetReadRequest().Scan != nil {
		response.Page = &wire.ScanPage{Items: storedPage}
	}
	replyWithGrant(conn, request, 0, &wire.Message{Body: &wire.Message_ReadResponse{ReadResponse: response}})
}

func serveWrite(conn event.Conn, request *wire.Message) {
	response := &wire.WriteResponse{WitnessEpoch: 1, Position: uint64(routing.InitialPosition)}
	for range request.GetWriteRequest().Writes {
		response.Results = append(response.Results, &wire.WriteResult{Version: 1})
	}
	replyWithGrant(conn, request, commitTime, &wire.Message{Body: &wire.Message_WriteResponse{WriteResponse: response}})
}

func (c *modelCell) serveControl(conn event.Conn, control *wire.Control) *wire.ControlResponse {
	if lookup := control.GetLookupSpans(); lookup != nil {
		update := &wire.RoutingUpdate{}
		for _, key := range lookup.Keys {
			update.Spans = append(update.Spans, c.fleet.getSpan(parseRangeIndex(key)))
		}
		return &wire.ControlResponse{Body: &wire.ControlResponse_LookupSpans{LookupSpans: update}}
	}
	if lookup := control.GetLookupRange(); lookup != nil {
		c.fleet.period.routeLookupCount++
		return &wire.ControlResponse{Body: &wire.ControlResponse_LookupRange{LookupRange: c.getRoute(parseRangeIndex(lookup.Key))}}
	}
	if control.GetHeartbeat().Cache != nil && !slices.Contains(c.subscribers, conn) {
		c.subscribers = append(c.subscribers, conn)
		sendUpdate(conn, &wire.RoutingUpdate{Routes: c.getRoutes(), Spans: c.fleet.spanSnapshot, Cells: c.fleet.records, IsComplete: true})
	}
	return &wire.ControlResponse{Body: &wire.ControlResponse_Heartbeat{Heartbeat: &wire.HeartbeatResponse{
		ClusterId: clusterID, RegistrationId: 1, LeaseMilliseconds: 10_000, Roster: &wire.Roster{Cell: c.id, Version: 1},
		ControllerAddresses: c.fleet.records[c.id-1].ControllerAddresses,
	}}}
}

func (c *modelCell) getRoutes() (routes []*wire.Route) {
	for rangeIndex := int(c.id) - 1; rangeIndex < c.fleet.rangeCount; rangeIndex += c.fleet.cellCount {
		routes = append(routes, c.getRoute(rangeIndex))
	}
	return routes
}

func (c *modelCell) getRoute(rangeIndex int) *wire.Route {
	span := c.fleet.getSpan(rangeIndex)
	d := &wire.Descriptor{
		RangeId: uint64(rangeIndex + 1), StartKey: span.StartKey, EndKey: span.EndKey, Generation: span.Generation,
		Cell: c.id, Witnesses: c.witnesses, WitnessEpoch: 1,
	}
	for index, store := range c.stores {
		d.Replicas = append(d.Replicas, &wire.Replica{Id: uint32(index + 1), Store: store, Role: wire.ReplicaRole_REPLICA_ROLE_VOTER})
	}
	return &wire.Route{Range: d, LeaderStoreId: c.stores[c.leaderZone].Id, Term: c.term}
}

func sendUpdate(conn event.Conn, update *wire.RoutingUpdate) {
	conn.Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: update}})
}

// loseZone cuts the power of a store, a witness and a cache in every cell.
func (f *fleet) loseZone(zone int) {
	for _, process := range f.zones[zone] {
		process.Crash(false)
	}
	f.world.After(electionTime, func() {
		for _, c := range f.cells {
			if c.leaderZone == zone {
				c.leaderZone, c.term, c.subscribers = (zone+1)%zoneCount, c.term+1, nil
			}
		}
	})
	f.world.After(unlistTime, func() {
		for _, record := range f.records {
			record.Version++
			record.CacheAddresses = slices.Delete(record.CacheAddresses, zone, zone+1)
		}
		for _, c := range f.cells {
			for _, conn := range c.subscribers {
				sendUpdate(conn, &wire.RoutingUpdate{Cells: f.records})
			}
		}
	})
}
