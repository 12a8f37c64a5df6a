package bench_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const markerBucket = "zephyr-bench"

// defect is a way in which memoryTarget misbehaves now and then.
type defect string

const (
	noDefect defect = "none"
	// defectUnreliable gives only legal answers: refusals, short pages, and timeouts of writes
	// that are applied late or never.
	defectUnreliable defect = "unreliable"

	defectStaleGet           defect = "stale get"
	defectResurrectingGet    defect = "get of a deleted key"
	defectFalseNotFound      defect = "false not found"
	defectOtherKeysValue     defect = "value of another key"
	defectCorruptMetadata    defect = "corrupt metadata"
	defectLostPut            defect = "lost put"
	defectLostDelete         defect = "lost delete"
	defectReusedVersion      defect = "version restarts after a delete"
	defectIgnoredIfVersion   defect = "ignored if_version"
	defectIgnoredIfAbsent    defect = "ignored if_absent"
	defectNoWinner           defect = "race without a winner"
	defectAppliedLoser       defect = "failed put is applied"
	defectStaleList          defect = "stale list"
	defectResurrectingList   defect = "list of a deleted key"
	defectOmittedObject      defect = "omitted object"
	defectOmittedPrefix      defect = "omitted common prefix"
	defectInventedPrefix     defect = "invented common prefix"
	defectRepeatedPrefix     defect = "repeated common prefix"
	defectIgnoredDelimiter   defect = "ignored delimiter"
	defectUnsortedPage       defect = "unsorted page"
	defectOversizedPage      defect = "oversized page"
	defectPrematureEndOfList defect = "premature end of a list"
)

// memoryEntry is a key that has been written. Objects are immutable.
type memoryEntry struct {
	name string
	// current is nil after a delete. previous is the object that the last write replaced.
	current, previous *zephyrv1.Object
}

// memoryTarget is a linearizable store in memory with random delays, plus at most one defect.
type memoryTarget struct {
	defect defect

	mutex       sync.Mutex
	entries     *btree.BTreeG[*memoryEntry]
	lastVersion uint64
	// isPreloading is set from a put with a request ID to the next put without one.
	isPreloading bool
	// readKeys lists the keys of all gets, except for markers.
	readKeys []string
}

func newMemoryTarget(defect defect) *memoryTarget {
	return &memoryTarget{defect: defect, entries: btree.NewG(16, func(a, b *memoryEntry) bool { return a.name < b.name })}
}

func (t *memoryTarget) NewLoop() (*transport.Loop, error) {
	return transport.NewLoop(transport.LoopConfig{})
}

func (t *memoryTarget) NewClient(_ context.Context, loop *transport.Loop) (target.Client, error) {
	return &memoryClient{target: t, loop: loop}, nil
}

// triggers reports whether defect occurs now. It spares the benchmark's own markers.
func (t *memoryTarget) triggers(defect defect, bucket string) bool {
	return t.defect == defect && bucket != markerBucket && !t.isPreloading && rand.IntN(4) == 0
}

func (t *memoryTarget) getEntry(bucket, key string) *memoryEntry {
	entry := &memoryEntry{name: bucket + "\x00" + key}
	if existing, exists := t.entries.Get(entry); exists {
		return existing
	}
	return entry
}

func (t *memoryTarget) replace(entry *memoryEntry, object *zephyrv1.Object) {
	entry.current, entry.previous = object, entry.current
	t.entries.ReplaceOrInsert(entry)
}

func (t *memoryTarget) get(request *zephyrv1.GetRequest) (*wire.GetReply, *wire.Error) {
	entry, bucket := t.getEntry(request.Bucket, request.Key), request.Bucket
	if bucket != markerBucket {
		t.readKeys = append(t.readKeys, entry.name)
	}
	object := entry.current
	switch {
	case object != nil && entry.previous != nil && t.triggers(defectStaleGet, bucket),
		object == nil && t.triggers(defectResurrectingGet, bucket):
		object = entry.previous
	case t.triggers(defectFalseNotFound, bucket):
		object = nil
	case object != nil && t.triggers(defectOtherKeysValue, bucket):
		t.entries.AscendGreaterOrEqual(&memoryEntry{name: entry.name + "\x00"}, func(next *memoryEntry) bool {
			object = next.current
			return object == nil
		})
	case object != nil && t.triggers(defectCorruptMetadata, bucket):
		object = object.CloneVT()
		object.UserMetadata = map[string]string{"tag": "x"}
	}
	value, _ := object.MarshalVT()
	return &wire.GetReply{Value: value, IsCacheHit: true}, nil
}

func (t *memoryTarget) put(request *zephyrv1.PutRequest) (*wire.WriteReply, *wire.Error) {
	t.isPreloading = request.RequestId != ""
	entry, bucket := t.getEntry(request.Bucket, request.Key), request.Bucket
	t.lastVersion++
	object := &zephyrv1.Object{
		Key: request.Key, Version: t.lastVersion, Size: request.Size,
		Checksum: request.Checksum, Location: request.Location, UserMetadata: request.UserMetadata,
	}
	if request.IfAbsent && entry.current != nil && !t.triggers(defectIgnoredIfAbsent, bucket) ||
		request.IfVersion != nil && *request.IfVersion != entry.current.GetVersion() && !t.triggers(defectIgnoredIfVersion, bucket) ||
		(request.IfAbsent || request.IfVersion != nil) && t.triggers(defectNoWinner, bucket) {
		if t.triggers(defectAppliedLoser, bucket) {
			t.replace(entry, object)
		}
		return nil, &wire.Error{Code: wire.Code_CODE_FAILED_PRECONDITION}
	}
	if entry.current == nil && t.triggers(defectReusedVersion, bucket) {
		object.Version = 1
	}
	if entry.current != nil || !t.triggers(defectLostPut, bucket) {
		t.replace(entry, object)
	}
	return &wire.WriteReply{Version: object.Version}, nil
}

func (t *memoryTarget) delete(request *zephyrv1.DeleteRequest) (*wire.WriteReply, *wire.Error) {
	if entry := t.getEntry(request.Bucket, request.Key); entry.current != nil && !t.triggers(defectLostDelete, request.Bucket) {
		t.replace(entry, nil)
	}
	return &wire.WriteReply{}, nil
}

// list uses the last item of a page as its token.
func (t *memoryTarget) list(request *zephyrv1.ListRequest) (*wire.ListReply, *wire.Error) {
	bucket, maxKeys, delimiter := request.Bucket, int(request.MaxKeys), request.Delimiter
	switch {
	case t.triggers(defectUnreliable, bucket):
		maxKeys = 1 + rand.IntN(maxKeys)
	case t.triggers(defectOversizedPage, bucket):
		maxKeys++
	case t.triggers(defectIgnoredDelimiter, bucket):
		delimiter = ""
	}
	page, reply := &zephyrv1.ListResponse{}, &wire.ListReply{}
	prefix, last := bucket+"\x00"+request.Prefix, max(request.StartAfter, request.PageToken)
	t.entries.AscendGreaterOrEqual(&memoryEntry{name: max(prefix, bucket+"\x00"+last)}, func(entry *memoryEntry) bool {
		object := entry.current
		if object != nil && entry.previous != nil && t.triggers(defectStaleList, bucket) ||
			object == nil && t.triggers(defectResurrectingList, bucket) {
			object = entry.previous
		}
		if object == nil || !strings.HasPrefix(entry.name, prefix) {
			return strings.HasPrefix(entry.name, prefix)
		}
		item := object.Key
		directory, _, isGrouped := strings.Cut(entry.name[len(prefix):], delimiter)
		if isGrouped = isGrouped && delimiter != ""; isGrouped {
			item = request.Prefix + directory + delimiter
		}
		switch {
		case item <= last:
			return true
		case len(page.Objects)+len(page.CommonPrefixes) == maxKeys:
			reply.NextPageToken = last
			return false
		case isGrouped:
			page.CommonPrefixes = append(page.CommonPrefixes, item)
		default:
			page.Objects = append(page.Objects, object)
		}
		last = item
		return true
	})
	t.damagePage(request, page, reply)
	if reply.Items, _ = page.MarshalVT(); rand.IntN(4) > 0 {
		reply.Items = encodeInChunks(bucket, page)
	}
	return reply, nil
}

// encodeInChunks encodes page as a store does, with a chunk for every three objects.
func encodeInChunks(bucket string, page *zephyrv1.ListResponse) []byte {
	items, _ := (&zephyrv1.ListResponse{CommonPrefixes: page.CommonPrefixes}).MarshalVT()
	var writer listing.Writer
	for objects := range slices.Chunk(page.Objects, 3) {
		writer.Reset(nil)
		for _, object := range objects {
			stored := object.CloneVT()
			stored.Key = ""
			value, _ := stored.MarshalVT()
			writer.AddObject(keys.Encode(bucket, object.Key), value)
		}
		items = append(items, writer.Finish()...)
	}
	return items
}

func (t *memoryTarget) damagePage(request *zephyrv1.ListRequest, page *zephyrv1.ListResponse, reply *wire.ListReply) {
	hasObjects, hasPrefixes, bucket := len(page.Objects) > 1, len(page.CommonPrefixes) > 1, request.Bucket
	switch {
	case hasObjects && t.triggers(defectOmittedObject, bucket):
		page.Objects = page.Objects[1:]
	case hasObjects && t.triggers(defectUnsortedPage, bucket):
		page.Objects[0], page.Objects[1] = page.Objects[1], page.Objects[0]
	case hasPrefixes && t.triggers(defectOmittedPrefix, bucket):
		page.CommonPrefixes = page.CommonPrefixes[1:]
	case hasPrefixes && t.triggers(defectRepeatedPrefix, bucket):
		page.CommonPrefixes[1] = page.CommonPrefixes[0]
	case hasPrefixes && t.triggers(defectInventedPrefix, bucket):
		// This keeps the page's order and size, so the prefix is wrong only for having no key.
		page.CommonPrefixes[1] = strings.TrimSuffix(page.CommonPrefixes[0], "/") + "0/"
	case t.triggers(defectPrematureEndOfList, bucket):
		reply.NextPageToken = ""
	}
}

type memoryClient struct {
	target *memoryTarget
	loop   *transport.Loop
}

// serve runs apply after a random delay, and done after another.
func serve[Reply any](c *memoryClient, mayFail bool, apply func() (*Reply, *wire.Error), done func(*Reply, *wire.Error)) {
	getDelay := func() time.Duration { return rand.N(2 * time.Millisecond) }
	applyAtomically := func() (*Reply, *wire.Error) {
		c.target.mutex.Lock()
		defer c.target.mutex.Unlock()
		return apply()
	}
	c.loop.After(getDelay(), func() {
		if c.target.defect != defectUnreliable || !mayFail || rand.IntN(50) > 0 {
			reply, failure := applyAtomically()
			c.loop.After(getDelay(), func() { done(reply, failure) })
		} else if rand.IntN(3) == 0 {
			done(nil, &wire.Error{Code: wire.Code_CODE_RESOURCE_EXHAUSTED})
		} else {
			done(nil, &wire.Error{Code: wire.Code_CODE_DEADLINE_EXCEEDED})
			if rand.IntN(2) == 0 {
				c.loop.After(20*getDelay(), func() { _, _ = applyAtomically() })
			}
		}
	})
}

// copyMessage is proto.CloneOf that also copies the strings, which the generator reuses.
func copyMessage[M proto.Message](message M) M {
	copied := message.ProtoReflect().New().Interface()
	encoded, _ := proto.Marshal(message)
	if err := proto.Unmarshal(encoded, copied); err != nil {
		panic(err)
	}
	return copied.(M)
}

func (c *memoryClient) Get(request *zephyrv1.GetRequest, _ time.Duration, done func(*wire.GetReply, *wire.Error)) {
	request = copyMessage(request)
	serve(c, request.Bucket != markerBucket, func() (*wire.GetReply, *wire.Error) { return c.target.get(request) }, done)
}

func (c *memoryClient) Put(request *zephyrv1.PutRequest, _ time.Duration, done func(*wire.WriteReply, *wire.Error)) {
	request = copyMessage(request)
	// This store does not deduplicate, so the preload must not time out.
	serve(c, request.Bucket != markerBucket && request.RequestId == "", func() (*wire.WriteReply, *wire.Error) { return c.target.put(request) }, done)
}

func (c *memoryClient) Delete(request *zephyrv1.DeleteRequest, _ time.Duration, done func(*wire.WriteReply, *wire.Error)) {
	request = copyMessage(request)
	serve(c, request.Bucket != markerBucket, func() (*wire.WriteReply, *wire.Error) { return c.target.delete(request) }, done)
}

func (c *memoryClient) List(request *zephyrv1.ListRequest, _ time.Duration, done func(*wire.ListReply, *wire.Error)) {
	request = copyMessage(request)
	serve(c, request.Bucket != markerBucket, func() (*wire.ListReply, *wire.Error) { return c.target.list(request) }, done)
}

func (c *memoryClient) IsReady() bool { return true }

func (c *memoryClient) Close() {}
