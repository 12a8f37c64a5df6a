package driver

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// crossCacheInterval is the number of writes for each one that has a cross-cache check.
//
// A key's reads and writes normally meet in one cache, which would answer correctly even if it
// ignored the witnesses. The check reads the key through other caches before the write, so that they
// hold the old value, and again after the acknowledgement. These reads are checked but not scored.
const crossCacheInterval = 256

// startSampledWrite starts a write, with a cross-cache check if it is the first of an interval.
func (g *generator) startSampledWrite(o operation, name workload.Operation, key keyspace.Key) {
	g.writeCount++
	if g.writeCount%crossCacheInterval != 1 || len(g.crossCacheReaders) == 0 {
		g.startWrite(o, name, key)
		return
	}
	sentAt := g.readClock()
	g.readThroughOtherCaches(key, func(isAnswered bool) {
		o := o                                  // A closure that changes the parameter would make every write allocate it.
		o.scheduledAt += g.readClock() - sentAt // The wait for the reads is not latency of the write.
		o.hasCrossCacheCheck = isAnswered
		g.startWrite(o, name, key)
	})
}

// finishCrossCacheCheck must be called after a write of key has been acknowledged.
func (g *generator) finishCrossCacheCheck(key keyspace.Key) {
	g.readThroughOtherCaches(key, func(isAnswered bool) {
		if isAnswered {
			g.check.CrossCacheCount++
		}
	})
}

// readThroughOtherCaches reads key with every cross-cache reader, and reports whether all succeeded.
func (g *generator) readThroughOtherCaches(key keyspace.Key, done func(isAnswered bool)) {
	read, pendingCount, isAnswered := g.checker.BeginRead(key), len(g.crossCacheReaders), true
	g.inFlightCount++
	g.getRequest.Bucket, g.getRequest.Key = key.GetBucket(), key.GetText()
	for _, reader := range g.crossCacheReaders {
		reader.Get(&g.getRequest, g.timeout, func(reply *wire.GetReply, failure *wire.Error) {
			if failure == nil {
				g.check.OperationCount++
				g.checker.EndRead(read, reply.GetValue())
			} else {
				isAnswered = false
			}
			if pendingCount--; pendingCount == 0 {
				g.inFlightCount--
				done(isAnswered)
			}
		})
	}
}
