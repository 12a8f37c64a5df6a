package cache

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// fakeCluster is the stores and witnesses around the caches under test. It has no Raft: all ranges
// share one log that commits at once, and a test decides who lags, fails or misses an announcement.
type fakeCluster struct {
	world     *simloop.World
	stores    []*fakeStore
	witnesses []*fakeWitness

	routes       *routing.Table
	position     routing.Position
	generation   uint64
	leaderID     uint32
	term         uint64
	history      map[string][]revision
	firstResult  map[uint64]*wire.WriteResult // by request hash
	appliedCount int                          // writes applied, retries excluded
}

type revision struct {
	position routing.Position
	value    []byte
}

type fakeStore struct {
	*simloop.Process
	member *wire.Member
	// stalledAt, unless 0, is the position beyond which the store applies nothing.
	stalledAt routing.Position
	// intercept may return a reply in place of the normal one.
	intercept func(request *wire.Message) *wire.Message
	// With a serviceTime, the store serves keys and writes one at a time from an unbounded queue.
	serviceTime, busyUntil time.Duration

	lastConn event.Conn
	reads    []*wire.ReadRequest
	writes   []*wire.WriteRequest
}

type fakeWitness struct {
	*simloop.Process
	member          *wire.Member
	floors          map[routing.Tag]routing.Position
	bounds          map[uint64]routing.Position // by key hash; 0 holds max_position
	isUninitialized bool
	isLagging       bool // misses announcements
	checks          []*wire.CheckRequest
}

func newFakeCluster(seed uint64) *fakeCluster {
	c := &fakeCluster{
		world: simloop.NewWorld(seed), routes: routing.NewTable(), position: routing.InitialPosition, leaderID: 1, term: 1,
		history: map[string][]revision{}, firstResult: map[uint64]*wire.WriteResult{},
	}
	d := &wire.Descriptor{RangeId: 100, StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd), Cell: 1}
	for id := uint32(1); id <= 3; id++ {
		store := &fakeStore{member: &wire.Member{Id: id, Address: fmt.Sprint("store", id)}}
		store.Process = c.startServer(store.member.Address, func(conn event.Conn, m *wire.Message) { c.serveStore(store, conn, m) })
		store.SetIdentity(event.Identity{ClusterID: 1, NodeID: id})
		witness := &fakeWitness{
			member: &wire.Member{Id: routing.NewNodeID(1, 10+id), Address: fmt.Sprint("witness", id)},
			floors: map[routing.Tag]routing.Position{}, bounds: map[uint64]routing.Position{},
		}
		witness.Process = c.startServer(witness.member.Address, witness.serveCheck)
		witness.SetIdentity(event.Identity{ClusterID: 1, NodeID: witness.member.Id})
		c.stores, c.witnesses = append(c.stores, store), append(c.witnesses, witness)
		d.Replicas = append(d.Replicas, &wire.Replica{Id: id, Store: store.member, Role: wire.ReplicaRole_REPLICA_ROLE_VOTER})
		d.Witnesses = append(d.Witnesses, witness.member)
	}
	c.publishDescriptors(d)
	return c
}

func (c *fakeCluster) startServer(address string, handle simloop.HandlerFunc) *simloop.Process {
	process := c.world.StartProcess(address)
	process.Listen(rpc.Serve(handle))
	return process
}

func (c *fakeCluster) publishDescriptors(descriptors ...*wire.Descriptor) {
	c.generation++
	for _, d := range descriptors {
		d.Generation = c.generation
		d.WitnessEpoch++
		c.routes.Update(&wire.Route{Range: d, LeaderStoreId: c.leaderID, Term: c.term})
	}
}

// changeRange commits an entry that ends the tag of key's range, and returns a copy of its descriptor.
func (c *fakeCluster) changeRange(key string) *wire.Descriptor {
	d := c.routes.Find(keys.Encode(testBucket, key)).Range
	c.position++
	for _, witness := range c.witnesses {
		witness.floors[routing.GetTag(d)] = c.position
	}
	return d.CloneVT()
}

// splitAt returns the right half. No cache is told.
func (c *fakeCluster) splitAt(key string, rightCell uint32) *wire.Descriptor {
	left := c.changeRange(key)
	right := left.CloneVT()
	left.EndKey = keys.Encode(testBucket, key)
	right.RangeId, right.StartKey, right.Cell = 100+c.generation, left.EndKey, rightCell
	c.publishDescriptors(left, right)
	return right
}

func (c *fakeCluster) electLeader(storeID uint32) {
	c.leaderID = storeID
	c.term++
	for _, route := range c.getRoutes() {
		c.routes.Update(&wire.Route{Range: route.Range, LeaderStoreId: storeID, Term: c.term})
	}
}

func (c *fakeCluster) getRoutes() (routes []*wire.Route) {
	c.routes.Ascend(nil, func(route *wire.Route) bool {
		routes = append(routes, route)
		return true
	})
	return routes
}

func (c *fakeCluster) announceKey(key []byte, position routing.Position) {
	for _, witness := range c.witnesses {
		if !witness.isLagging {
			witness.bounds[keys.Hash(key)], witness.bounds[0] = position, position
		}
	}
}

// commitPut writes key without passing through a cache, and returns its version.
func (c *fakeCluster) commitPut(key string) uint64 {
	c.position++
	return c.applyWrite(&wire.Write{Key: keys.Encode(testBucket, key)}).Version
}

func (c *fakeCluster) applyWrite(write *wire.Write) *wire.WriteResult {
	c.announceKey(write.Key, c.position)
	previous := c.readValue(write.Key, c.position)
	if write.IfAbsent && previous != nil || write.IfVersion != 0 && write.IfVersion != keys.GetVersion(previous) {
		return &wire.WriteResult{Code: wire.Code_CODE_FAILED_PRECONDITION}
	}
	c.appliedCount++
	result := &wire.WriteResult{Version: uint64(c.appliedCount), ModifiedUnixNanoseconds: 1}
	var value []byte
	if !write.IsDelete {
		value = keys.AppendValue(nil, result.Version, 1, write.Body)
	}
	c.history[string(write.Key)] = append(c.history[string(write.Key)], revision{c.position, value})
	return result
}

func (c *fakeCluster) readValue(key []byte, position routing.Position) []byte {
	for _, r := range slices.Backward(c.history[string(key)]) {
		if r.position <= position {
			return r.value
		}
	}
	return nil
}

func (w *fakeWitness) serveCheck(conn event.Conn, message *wire.Message) {
	request, response := message.GetCheckRequest(), &wire.CheckResponse{}
	w.checks = append(w.checks, request)
	for i, hash := range request.KeyHashes {
		tag := routing.Tag{RangeID: request.RangeIds[i], WitnessEpoch: request.WitnessEpochs[i]}
		bound := max(routing.InitialPosition, w.floors[tag], w.bounds[hash])
		if w.isUninitialized {
			bound = 0
		}
		response.Bounds = append(response.Bounds, uint64(bound))
	}
	rpc.Reply(conn, message, &wire.Message{Body: &wire.Message_CheckResponse{CheckResponse: response}})
}

func (c *fakeCluster) serveStore(store *fakeStore, conn event.Conn, message *wire.Message) {
	var reply *wire.Message
	store.lastConn = conn
	if store.intercept != nil {
		reply = store.intercept(message)
	}
	if read := message.GetReadRequest(); read != nil && reply == nil {
		store.reads = append(store.reads, read)
		reply = c.serveRead(store, read)
	} else if reply == nil {
		store.writes = append(store.writes, message.GetWriteRequest())
		reply = c.serveWrite(store, message.GetWriteRequest())
	}
	if reply != nil {
		admission.WriteGrant(reply, 0, 0, 0) // The wait below is that in a socket.
		store.busyUntil = max(store.busyUntil, store.Now()) + store.serviceTime*time.Duration(len(message.GetReadRequest().GetKeys())+len(message.GetWriteRequest().GetWrites()))
		store.After(store.busyUntil-store.Now(), func() { rpc.Reply(conn, message, reply) })
	}
}

func (c *fakeCluster) newRoutingError(code wire.Code) *wire.Message {
	return rpc.WrapError(&wire.Error{Code: code, Message: code.String(), Routes: c.getRoutes()})
}

// serveRead returns nil if the store would wait for min_position.
func (c *fakeCluster) serveRead(store *fakeStore, request *wire.ReadRequest) *wire.Message {
	d, applied := c.routes.FindByID(request.RangeId).GetRange(), c.position
	if store.stalledAt != 0 && !request.UseReadIndex {
		applied = store.stalledAt
	}
	switch {
	case d.GetWitnessEpoch() != request.WitnessEpoch:
		return c.newRoutingError(wire.Code_CODE_RANGE_MISMATCH)
	case request.UseReadIndex && store.member.Id != c.leaderID:
		return c.newRoutingError(wire.Code_CODE_NOT_LEADER)
	case uint64(applied) < request.MinPosition:
		return nil
	}
	response := &wire.ReadResponse{Position: uint64(applied)}
	for _, key := range request.Keys {
		response.Values = append(response.Values, c.readValue(key, applied))
	}
	if request.Scan != nil {
		response.Page = c.scanRange(request.Scan, d.EndKey, applied)
	}
	return &wire.Message{Body: &wire.Message_ReadResponse{ReadResponse: response}}
}

func (c *fakeCluster) scanRange(scan *wire.Scan, rangeEnd []byte, applied routing.Position) *wire.ScanPage {
	page, items, cursor := &wire.ScanPage{}, &zephyrv1.ListResponse{}, string(scan.StartKey)
	for _, key := range slices.Sorted(maps.Keys(c.history)) {
		suffix, hasPrefix := strings.CutPrefix(key, string(scan.Prefix))
		if !hasPrefix || key < cursor || key >= string(rangeEnd) || page.ItemCount == scan.MaxItems || c.readValue([]byte(key), applied) == nil {
			continue
		}
		page.ItemCount++
		if index := strings.Index(suffix, string(scan.Delimiter)); len(scan.Delimiter) > 0 && index >= 0 {
			commonPrefix := key[:len(scan.Prefix)+index+len(scan.Delimiter)]
			items.CommonPrefixes = append(items.CommonPrefixes, commonPrefix[len(testBucket)+1:])
			cursor = string(keys.GetPrefixEnd([]byte(commonPrefix)))
		} else {
			items.Objects = append(items.Objects, &zephyrv1.Object{Key: key[len(testBucket)+1:]})
			cursor = key + "\x00"
		}
	}
	if page.ItemCount < scan.MaxItems {
		cursor = max(cursor, string(rangeEnd))
	}
	if strings.HasPrefix(cursor, string(scan.Prefix)) {
		page.ResumeKey = []byte(cursor)
	}
	page.Items, _ = items.MarshalVT()
	return page
}

func (c *fakeCluster) serveWrite(store *fakeStore, request *wire.WriteRequest) *wire.Message {
	d := c.routes.FindByID(request.RangeId).GetRange()
	if slices.ContainsFunc(request.Writes, func(write *wire.Write) bool { return !routing.ContainsKey(d, write.Key) }) {
		return c.newRoutingError(wire.Code_CODE_RANGE_MISMATCH)
	}
	if store.member.Id != c.leaderID {
		return c.newRoutingError(wire.Code_CODE_NOT_LEADER)
	}
	c.position++
	response := &wire.WriteResponse{WitnessEpoch: d.WitnessEpoch, Position: uint64(c.position)}
	for i, write := range request.Writes {
		result := c.firstResult[write.RequestHashLow]
		if result == nil {
			result = c.applyWrite(write)
			c.firstResult[write.RequestHashLow] = result.CloneVT()
			isOverwritten := slices.ContainsFunc(request.Writes[i+1:], func(later *wire.Write) bool { return bytes.Equal(later.Key, write.Key) })
			result.IsFinal = result.Code == wire.Code_CODE_UNSPECIFIED && !isOverwritten
		}
		response.Results = append(response.Results, result)
	}
	return &wire.Message{Body: &wire.Message_WriteResponse{WriteResponse: response}}
}

func (c *fakeCluster) countReads() (count int) {
	for _, store := range c.stores {
		count += len(store.reads)
	}
	return count
}
