package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	checkTimeout = 250 * time.Millisecond
	// datagramPenalty is how long the checks of a witness take the stream after a datagram has got no answer. A read that
	// loses two of its checks waits for checkTimeout.
	datagramPenalty = 5 * time.Second
	// rotationInterval is how long the same two witnesses of a set take all checks. Rotation keeps
	// all three initialized.
	rotationInterval = 50 * time.Millisecond
)

// witnessClient is one loop's view of a witness.
type witnessClient struct {
	remote
	grant     *cellGrant  // from the cell that issued the ID
	openBatch *checkBatch // the batch that this iteration is filling, or nil
	// No check is a datagram until datagramPenaltyEnd.
	datagramPenaltyEnd time.Duration
	// A witness that is slower than the others of a set is its spare until probeAt.
	probeAt time.Duration
}

func (c *witnessClient) checkAvailability(now time.Duration) bool {
	return c.grant.includes(c.id) && c.health.CheckHealth(now)
}

// checker sends each witness one CheckRequest per iteration. A batch is sent at the end of the
// iteration that filled it and takes no read afterwards, so every check is sent after its request
// arrived. That is also when the grant is tested: a witness that may be asked then had not been
// revoked when the request arrived.
type checker struct {
	loop    event.Loop
	grants  *grantTable
	flusher *event.Trigger
	open    []*checkBatch
	pool    pool[checkBatch]
	// A loop with a dense load sends its checks as datagrams, if allowsDatagrams. The hedge replaces a lost one.
	load            *loadMeter
	allowsDatagrams bool
	// onWait gets the round trip of each batch, less that of the idle path.
	onWait func(wait time.Duration)
}

type checkBatch struct {
	witness *witnessClient
	request wire.CheckRequest
	message wire.Message
	waiters []checkWaiter // one per key hash
	sentAt  time.Duration
	onReply func(reply *wire.Message)
}

type checkWaiter struct {
	readHandle
	witnessIndex int
}

func newChecker(loop event.Loop, grants *grantTable, load *loadMeter, config *Config) *checker {
	c := &checker{loop: loop, grants: grants, load: load, allowsDatagrams: !config.DisableDatagrams, pool: newPool[checkBatch](config)}
	c.flusher = event.NewTrigger(loop, c.flushBatches)
	return c
}

// pickSpareWitness returns the index of the witness that a check does not ask at first, or -1 to ask all three.
func (c *checker) pickSpareWitness(witnesses []*witnessClient) int {
	now := c.loop.Now()
	for index, witness := range witnesses {
		if !witness.checkAvailability(now) {
			return index
		}
	}
	// Dozens of gets share each message of a dense loop, so a third costs little, and no get then waits for a witness
	// that waits for its CPU. journal/three-witness-checks.md has the measurements.
	if c.load.isDense && c.load.packets.GetSendInterval() == 0 {
		return -1
	}
	for index, witness := range witnesses {
		if latency := witness.health.Latency.GetMean(); latency > rpc.SlowMargin && now < witness.probeAt {
			first, second := witnesses[(index+1)%len(witnesses)], witnesses[(index+2)%len(witnesses)]
			if rpc.IsSlowerThanPeers(latency, max(first.health.Latency.GetMean(), second.health.Latency.GetMean())) {
				return index
			}
		}
	}
	return int(now / rotationInterval % routing.WitnessCount)
}

// enqueueCheck asks one witness of r's range for a bound, and later calls r.handleBound.
func (c *checker) enqueueCheck(r *read, witnessIndex int) {
	witness := r.target.witnesses[witnessIndex]
	batch := witness.openBatch
	if batch == nil {
		batch = c.openBatch(witness)
	}
	request, tag := &batch.request, r.target.tag
	if r.inheritance.isActive() {
		request.EndedIndexes, tag = append(request.EndedIndexes, uint32(len(request.KeyHashes))), r.inheritance.from
	}
	request.RangeIds = append(request.RangeIds, tag.RangeID)
	request.WitnessEpochs = append(request.WitnessEpochs, tag.WitnessEpoch)
	request.KeyHashes = append(request.KeyHashes, r.keyHash)
	batch.waiters = append(batch.waiters, checkWaiter{r.getHandle(), witnessIndex})
}

func (c *checker) openBatch(witness *witnessClient) *checkBatch {
	batch := c.pool.take()
	if batch.onReply == nil {
		batch.message.Body = &wire.Message_CheckRequest{CheckRequest: &batch.request}
		batch.onReply = func(reply *wire.Message) { c.handleReply(batch, reply) }
	}
	batch.witness, batch.request.WitnessId = witness, witness.id
	witness.openBatch = batch
	c.open = append(c.open, batch)
	c.flusher.Schedule()
	return batch
}

func (c *checker) flushBatches() {
	now := c.loop.Now()
	sinceBoot, wallTime := c.loop.ReadClocks()
	for _, batch := range c.open {
		batch.witness.openBatch, batch.witness.probeAt, batch.sentAt = nil, now+rpc.SlowProbeInterval, now
		granted := &batch.witness.grant.grant
		if !granted.lease.IsValid(sinceBoot, wallTime) {
			*granted = grant{}
		}
		if granted.includes(batch.witness.id) {
			batch.request.RegistrationId = granted.registrationID
			batch.message.MayBeLost = c.allowsDatagrams && c.load.isDense && now >= batch.witness.datagramPenaltyEnd && batch.witness.peer.TryDatagrams()
			batch.witness.peer.CallWithGracePeriod(&batch.message, 0, checkTimeout, batch.witness.getRoundTripAllowance(), batch.onReply)
		} else {
			c.loop.Post(func() {
				batch.onReply(rpc.NewError(wire.Code_CODE_UNAVAILABLE, "the cache has no lease for witness %d", batch.witness.id))
			})
		}
	}
	c.open = resetSlice(c.open)
}

func (c *checker) handleReply(batch *checkBatch, reply *wire.Message) {
	now := c.loop.Now()
	batch.witness.health.RecordReply(batch.sentAt, now)
	c.onWait(now - batch.sentAt - batch.witness.peer.GetPathRoundTrip())
	bounds := reply.GetCheckResponse().GetBounds()
	isFailed := len(bounds) != len(batch.waiters)
	if isFailed {
		batch.witness.health.Penalize(batch.sentAt, now)
	}
	if batch.message.MayBeLost && reply.GetError().GetCode() == wire.Code_CODE_DEADLINE_EXCEEDED {
		batch.witness.datagramPenaltyEnd = now + datagramPenalty
	}
	for i, waiter := range batch.waiters {
		prefetchAhead(batch.waiters, i)
		switch {
		case !waiter.isCurrent():
		case isFailed:
			waiter.read.handleBound(waiter.witnessIndex, witnessFailed, 0)
		case bounds[i] == 0:
			waiter.read.handleBound(waiter.witnessIndex, witnessUninitialized, 0)
		default:
			waiter.read.handleBound(waiter.witnessIndex, witnessAnswered, routing.Position(bounds[i]))
		}
	}
	c.loop.RecycleMessage(reply)
	request := &batch.request
	request.RangeIds, request.WitnessEpochs, request.KeyHashes = request.RangeIds[:0], request.WitnessEpochs[:0], request.KeyHashes[:0]
	request.EndedIndexes, batch.waiters = request.EndedIndexes[:0], resetSlice(batch.waiters)
	c.pool.put(batch, getCapacityBytes(batch.waiters)+getCapacityBytes(request.RangeIds)+getCapacityBytes(request.WitnessEpochs)+
		getCapacityBytes(request.KeyHashes)+getCapacityBytes(request.EndedIndexes))
}
