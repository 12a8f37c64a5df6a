package driver

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/checker"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/report"
)

// nextKeyInterval is the number of get_missing operations for each one that asks for the next key
// to be created.
const nextKeyInterval = 10

// pendingGet is a read of a key in flight. Reusing it saves a closure, in memory that no CPU cache holds.
type pendingGet struct {
	operation
	read checker.Read
	then func(read checker.Read, version uint64)
	text keyspace.TextBuffer
	// missingKey is empty unless the get is for a key that no workload writes. read.Key is then its neighbor.
	missingKey string
	// done is bound once.
	done func(*wire.GetReply, *wire.Error)
}

func (g *generator) allocateGet() (get *pendingGet) {
	if last := len(g.freeGets) - 1; last >= 0 {
		get, g.freeGets = g.freeGets[last], g.freeGets[:last]
		return get
	}
	get = &pendingGet{}
	get.done = func(reply *wire.GetReply, failure *wire.Error) {
		switch {
		case !g.endRequest(get.operation, report.KindGet, failure, reply.GetIsCacheHit()):
		case get.missingKey != "":
			g.checker.CheckNeverWritten(get.read.Key.GetBucket(), get.missingKey, reply.GetValue())
		default:
			g.recorder.recordUncontendedGet(get.operation, func() bool { return !g.checker.HasConcurrentWrite(get.read) })
			if version := g.checker.EndRead(get.read, reply.GetValue()); get.then != nil {
				get.then(get.read, version)
			}
		}
		g.freeGets = append(g.freeGets, get)
	}
	return get
}

// sendGet reads key. then, unless nil, receives the version that was read, or 0 for no object.
func (g *generator) sendGet(o operation, key keyspace.Key, then func(read checker.Read, version uint64)) {
	get := g.allocateGet()
	get.operation, get.read, get.then, get.missingKey = o, g.checker.BeginRead(key), then, ""
	g.getRequest.Bucket, g.getRequest.Key = key.GetBucket(), get.text.FormatKey(key)
	g.clients[o.clientIndex].Get(&g.getRequest, g.beginRequest(o), get.done)
}

// sendMissingGet reads a key that is new each time and sorts next to a random stored key, so that
// neither a cache nor a store finds it cheaper than a real miss.
func (g *generator) sendMissingGet(o operation) {
	account := o.class.space.SampleAccount(g.random)
	if g.random.IntN(nextKeyInterval) == 0 {
		g.sendGet(o, account.GetNextKey(), nil)
		return
	}
	get, neighbor := g.allocateGet(), account.GetKey(g.random.Uint32N(account.GetKeyCount()))
	get.operation, get.read, get.missingKey = o, checker.Read{Key: neighbor}, get.text.FormatMissingKey(neighbor, g.random.Uint32())
	g.getRequest.Bucket, g.getRequest.Key = account.GetBucket(), get.missingKey
	g.clients[o.clientIndex].Get(&g.getRequest, g.beginRequest(o), get.done)
}
