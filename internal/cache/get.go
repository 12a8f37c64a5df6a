package cache

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/cache/entrytable"
)

const getCost = 1

// get reads one key, from the entry table if its entry is fresh.
type get struct {
	read
	accountName []byte

	// advanceTo is the target's knownPosition from before the check was sent. If the candidate
	// passes the barrier, no write to the key lies between the two.
	advanceTo routing.Position
	// lookup says what the entry table had. It becomes a miss cause if a store is asked.
	lookup          lookupOutcome
	cachedRevision  uint64
	hasQueriedStore bool

	storage inlineStorage // of key, accountName and valueBuffer
}

func (w *worker) startGet(r request, body *zephyrv1.GetRequest) {
	account := w.hashAccount(body.Account, body.Bucket)
	if !w.acceptRequest(&r, account, len(body.Key), 0) {
		return
	}
	w.load.recordGet(w.loop, r.client)
	g := w.getPool.take()
	g.initialize(w, g, r, account, getCost)
	g.reader, g.hasQueriedStore, g.lastInheritedTag = g, false, routing.Tag{}
	g.key = keys.Append(g.storage[:0], body.Bucket, body.Key)
	g.accountName = append(getSpareCapacity(g.key), body.Account...)
	g.valueBuffer = pickLastBuffer(g.accountName, g.valueBuffer)
	g.keyHash = keys.Hash(g.key)
	g.start()
}

// startAttempt implements task. On a miss, the check and the fetch run in parallel.
func (g *get) startAttempt() {
	g.readAttempt = readAttempt{}
	if g.routeKey(g.key, g.keyHash) == nil {
		return
	}
	g.advanceTo = g.target.knownPosition
	// The reservation precedes the copy, or a flood of refused gets would outrun the garbage collector.
	isReserved := true
	entry, outcome := g.loadEntry(func(valueBytes int) bool {
		isReserved = g.tryReserveValue(valueBytes)
		return isReserved
	})
	if !isReserved {
		g.shed(shedByMemory)
		return
	}
	if !g.hasQueriedStore {
		g.lookup, g.cachedRevision = outcome, keys.GetRevision(g.valueBuffer)
	}
	if !g.reserveValue(len(g.valueBuffer)) || outcome == missOtherTag && g.startInheritance(entry) {
		return
	}
	handle := g.getHandle()
	g.startCheck()
	if handle.isCurrent() && g.candidate.position == 0 {
		g.hasQueriedStore = true
		g.worker.fetcher.startFetch(&g.read, 0)
	}
}

// loadEntry makes the key's entry the candidate, if it has the target's tag.
func (g *get) loadEntry(tryReserve func(valueBytes int) bool) (entrytable.Entry, lookupOutcome) {
	entry, isFound := g.worker.entries.lookUp(g.entryHash, g.key, g.valueBuffer[:0], tryReserve)
	// The old candidate may have used valueBuffer.
	g.valueBuffer, g.candidate = entry.Value, candidate{}
	switch {
	case !isFound:
		return entry, missAbsent
	case entry.Tag != g.target.tag:
		return entry, missOtherTag
	default:
		g.candidate = candidate{position: entry.Position, value: entry.Value}
		return entry, missBelowBarrier
	}
}

// handleStaleCandidate implements reader. A write or a fetch may have renewed the entry meanwhile.
func (g *get) handleStaleCandidate() {
	g.loadEntry(nil)
	g.hasQueriedStore = g.hasQueriedStore || g.candidate.position < g.check.getBarrier()
}

// serveCandidate implements reader.
func (g *get) serveCandidate(barrier routing.Position) {
	w := g.worker
	// The barrier of an unwritten key follows the range's writes. An entry in the newer half of that distance is safe from it.
	if !g.isFallback && g.advanceTo > g.candidate.position+(g.candidate.position-barrier) {
		w.entries.advance(g.entryHash, g.key, g.target.tag, barrier, g.advanceTo)
	}
	outcome := g.classifyOutcome()
	w.stats.lookups[outcome].Add(1)
	g.finish(w.replies.buildGetReply(g.candidate.value, outcome == cacheHit))
}

func (g *get) classifyOutcome() lookupOutcome {
	isUnchanged := keys.GetRevision(g.candidate.value) == g.cachedRevision
	switch {
	case !g.hasQueriedStore && !g.isFallback:
		return cacheHit
	case g.lookup == missOtherTag && isUnchanged:
		return missOtherTagUnchanged
	case g.lookup == missBelowBarrier && !g.hasQueriedStore:
		return missUnchecked
	case g.lookup == missBelowBarrier && isUnchanged:
		return missBelowBarrierUnchanged
	default:
		return g.lookup
	}
}

// forwardTo implements task.
func (g *get) forwardTo(hop nextHop) {
	bucket, key := keys.Decode(g.key)
	body := &zephyrv1.GetRequest{Bucket: string(bucket), Key: string(key), Account: string(g.accountName)}
	g.forwardMessage(hop, &wire.Message{Body: &wire.Message_Get{Get: body}}, func(reply *wire.Message) {
		if g.reserveValue(len(reply.GetGetReply().GetValue())) {
			g.finish(reply)
		}
	})
}

// recycle implements task.
func (g *get) recycle() {
	g.valueBuffer, g.candidate = resetBuffer(g.valueBuffer), candidate{}
	g.worker.getPool.put(g, cap(g.valueBuffer)+cap(g.key)+cap(g.accountName))
}
