package driver

import (
	"strings"
	"time"
	"unicode/utf8"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/checker"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// operation is what every request has.
type operation struct {
	class *class
	// scheduledAt is the time from which the latency counts.
	scheduledAt time.Duration
	clientIndex int
	// hasCrossCacheCheck is set for a write whose key other caches have just read.
	hasCrossCacheCheck bool
}

func getKind(name workload.Operation) report.Kind {
	switch name {
	case workload.OperationGet, workload.OperationGetMissing:
		return report.KindGet
	case workload.OperationList:
		return report.KindList
	default:
		return report.KindWrite
	}
}

func (g *generator) startOperation(o operation, name workload.Operation) {
	switch name {
	case workload.OperationGet:
		g.sendGet(o, g.pickKey(o, o.class.readPicker), nil)
	case workload.OperationGetMissing:
		g.sendMissingGet(o)
	case workload.OperationList:
		g.sendList(o, g.pickKey(o, o.class.readPicker))
	default:
		// Each key has one writing generator. All generators draw writes at the rate of the whole
		// run and keep those that they own, so together they produce the workload's distribution.
		for range g.share.Count {
			if key := g.pickWrittenKey(o, name); g.share.Owns(key) {
				g.startSampledWrite(o, name, key)
			}
		}
	}
}

func (g *generator) pickKey(o operation, picker *keyPicker) keyspace.Key {
	return picker.pickKey(g.random, o.class.space.SampleAccount(g.random), o.scheduledAt)
}

func (g *generator) pickWrittenKey(o operation, name workload.Operation) keyspace.Key {
	if name == workload.OperationPutNew || name == workload.OperationPutIfAbsent {
		return o.class.space.SampleAccount(g.random).AllocateKey()
	}
	return g.pickKey(o, o.class.writePicker)
}

func (g *generator) startWrite(o operation, name workload.Operation, key keyspace.Key) {
	switch name {
	case workload.OperationDelete:
		g.sendDelete(o, key)
	case workload.OperationPutIfAbsent:
		read := g.checker.BeginRead(key)
		g.sendRace(o, key, checker.NewCreationRace(read, o.class.ContenderCount))
	case workload.OperationPutIfVersion:
		g.sendGet(o, key, func(read checker.Read, version uint64) {
			o := o // See startSampledWrite.
			o.scheduledAt = g.readClock()
			g.sendRace(o, key, checker.NewUpdateRace(read, version, o.class.ContenderCount))
		})
	default:
		g.sendPut(o, key, nil)
	}
}

// beginRequest returns the time that is left for o.
func (g *generator) beginRequest(o operation) time.Duration {
	g.inFlightCount++
	return max(time.Millisecond, o.scheduledAt+g.timeout-g.readClock())
}

// endRequest counts a request and reports whether it has an answer.
func (g *generator) endRequest(o operation, kind report.Kind, failure *wire.Error, isCacheHit bool) bool {
	g.inFlightCount--
	if failure != nil && failure.Code != wire.Code_CODE_FAILED_PRECONDITION {
		g.recorder.recordError(o, kind, g.readClock(), formatCode(failure.Code))
		return false
	}
	g.check.OperationCount++
	g.recorder.recordSuccess(o, kind, g.readClock(), isCacheHit)
	return true
}

func formatCode(code wire.Code) string {
	return strings.ToLower(strings.TrimPrefix(code.String(), "CODE_"))
}

func (g *generator) sendRace(o operation, key keyspace.Key, race *checker.Race) {
	for range o.class.ContenderCount {
		g.sendPut(o, key, race)
		o.clientIndex = (o.clientIndex + 1) % len(g.clients)
	}
}

func getOutcome(failure *wire.Error) checker.Outcome {
	switch {
	case failure == nil:
		return checker.OutcomeApplied
	case failure.Code == wire.Code_CODE_FAILED_PRECONDITION:
		return checker.OutcomeConditionFailed
	case failure.Code == wire.Code_CODE_RESOURCE_EXHAUSTED:
		return checker.OutcomeRefused
	default:
		return checker.OutcomeUnknown
	}
}

// followWrite has another client read or list a key whose write was just acknowledged.
func (g *generator) followWrite(o operation, key keyspace.Key) {
	if o.hasCrossCacheCheck {
		g.finishCrossCacheCheck(key)
	}
	shouldRead, shouldList := g.random.Float64() < o.class.ReadAfterWrite, g.random.Float64() < o.class.ListAfterWrite
	if !shouldRead && !shouldList {
		return
	}
	o.scheduledAt = g.readClock()
	if count := len(g.clients); count > 1 {
		o.clientIndex = (o.clientIndex + 1 + g.random.IntN(count-1)) % count
	}
	if shouldRead {
		g.sendGet(o, key, nil)
	}
	if shouldList {
		g.sendCoveringList(o, key)
	}
}

func newListRequest(shape *workload.List, directory *keyspace.Directory) *zephyrv1.ListRequest {
	return &zephyrv1.ListRequest{
		Bucket: directory.Anchor.GetBucket(), Prefix: directory.Prefix,
		Delimiter: shape.Delimiter, MaxKeys: int32(shape.MaxKeys),
	}
}

// sendList lists the directory of key from its start.
func (g *generator) sendList(o operation, key keyspace.Key) {
	directory := key.GetDirectory(o.class.List.PrefixDepth)
	request := newListRequest(&o.class.List, &directory)
	pageCount := 0
	g.sendPage(o, request, g.checker.BeginList(directory, request), func(int) bool {
		pageCount++
		return pageCount < o.class.List.MaxPages
	})
}

// sendCoveringList lists the directory of key from just before key, until a page has an item.
func (g *generator) sendCoveringList(o operation, key keyspace.Key) {
	directory, text := key.GetDirectory(o.class.List.PrefixDepth), key.GetText()
	request := newListRequest(&o.class.List, &directory)
	lastRune, length := utf8.DecodeLastRuneInString(text)
	request.StartAfter = text[:len(text)-length]
	if utf8.ValidRune(lastRune - 1) {
		request.StartAfter += string(lastRune-1) + string(utf8.MaxRune)
	}
	if strings.Contains(text[len(directory.Prefix):], request.Delimiter) {
		request.Delimiter = "" // A common prefix would hide the key.
	}
	g.sendPage(o, request, g.checker.BeginList(directory, request), func(itemCount int) bool { return itemCount == 0 })
}

// sendPage requests pages for as long as there are more and needsMore returns true.
func (g *generator) sendPage(o operation, request *zephyrv1.ListRequest, listing *checker.Listing, needsMore func(itemCount int) bool) {
	g.clients[o.clientIndex].List(request, g.beginRequest(o), func(reply *wire.ListReply, failure *wire.Error) {
		if !g.endRequest(o, report.KindList, failure, false) {
			return
		}
		request.PageToken = strings.Clone(reply.GetNextPageToken()) // It shares the buffer that is recycled below.
		itemCount := g.checker.EndPage(listing, reply.GetItems(), request.PageToken == "")
		g.loop.RecycleBuffer(reply.GetItems())
		if o.scheduledAt = g.readClock(); request.PageToken != "" && needsMore(itemCount) && o.scheduledAt < g.recorder.duration {
			g.sendPage(o, request, listing, needsMore)
		}
	})
}
