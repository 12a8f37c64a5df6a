package driver

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/checker"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/report"
)

// pendingWrite is a put or a delete in flight. It is reused like a pendingGet.
type pendingWrite struct {
	operation
	key      keyspace.Key
	isDelete bool
	put      checker.Put
	deletion checker.Delete
	builder  keyspace.RequestBuilder
	text     keyspace.TextBuffer
	// done is bound once.
	done func(*wire.WriteReply, *wire.Error)
}

func (g *generator) allocateWrite(o operation, key keyspace.Key, isDelete bool) (write *pendingWrite) {
	if last := len(g.freeWrites) - 1; last >= 0 {
		write, g.freeWrites = g.freeWrites[last], g.freeWrites[:last]
	} else {
		created := &pendingWrite{}
		created.done = func(reply *wire.WriteReply, failure *wire.Error) { g.finishWrite(created, reply, failure) }
		write = created
	}
	write.operation, write.key, write.isDelete = o, key, isDelete
	return write
}

// sendPut writes key, with the condition of race unless that is nil.
func (g *generator) sendPut(o operation, key keyspace.Key, race *checker.Race) {
	write := g.allocateWrite(o, key, false)
	write.put = g.checker.BeginPut(key, o.class.UserMetadataBytes, race)
	request := write.builder.Build(write.put.Write)
	request.EnqueuePrevious = o.class.EnqueuePrevious
	if race != nil && race.IfVersion == 0 {
		request.IfAbsent = true
	} else if race != nil {
		request.IfVersion = &race.IfVersion
	}
	g.clients[o.clientIndex].Put(request, g.beginRequest(o), write.done)
}

func (g *generator) sendDelete(o operation, key keyspace.Key) {
	write := g.allocateWrite(o, key, true)
	write.deletion = g.checker.BeginDelete(key)
	g.deleteRequest = zephyrv1.DeleteRequest{Bucket: key.GetBucket(), Key: write.text.FormatKey(key), EnqueuePrevious: o.class.EnqueuePrevious}
	g.clients[o.clientIndex].Delete(&g.deleteRequest, g.beginRequest(o), write.done)
}

func (g *generator) finishWrite(write *pendingWrite, reply *wire.WriteReply, failure *wire.Error) {
	g.endRequest(write.operation, report.KindWrite, failure, false)
	if write.isDelete {
		g.checker.EndDelete(write.deletion, getOutcome(failure))
	} else {
		g.checker.EndPut(write.put, getOutcome(failure), reply.GetVersion())
	}
	if failure == nil {
		g.followWrite(write.operation, write.key)
	}
	g.freeWrites = append(g.freeWrites, write)
}
