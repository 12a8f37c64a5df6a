package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

const roundDuration = 4 * time.Second

// keySuffixes are the keys of a lane, in byte order. With the delimiter "/" they give common
// prefixes of one and of several keys. The last two sort differently in UTF-8 and in UTF-16.
var keySuffixes = []string{"a", "a\x00", "a.b", "a/x", "a0", "d/x", "m/1", "m/2", "m/3", "z", "\uff5e", "\U0001f600"}

// laneShape sets the clients of a lane.
type laneShape struct {
	// Readers never write, so they keep reading while a fault blocks the writers.
	writerCount, readerCount int
	// httpShare is the share of calls that use HTTP/JSON.
	httpShare float64
	// meanThinkTime is the mean delay between two operations of a client.
	meanThinkTime time.Duration
}

// lane is a group of clients that share some keys.
type lane struct {
	*environment
	laneShape
	bucket  string
	random  *rand.Rand
	garbage *garbageModel
	// allowsUpdates says whether the cluster was finalized when the lane took its current keys.
	allowsUpdates bool
	// prefixNumber selects the keys. It rises when the lane passes its keys to the ledger.
	prefixNumber atomic.Int64
}

// round is the shared state of a lane's clients during one round.
type round struct {
	prefix string
	// hasUpdates is the same for all rounds with one prefix.
	hasUpdates bool
	// seenVersions has, by key index, a recent version for conditions.
	seenVersions []atomic.Uint64
	// mutex guards the slices of history.
	mutex sync.Mutex
	history
}

func (l *lane) getPrefix() string { return fmt.Sprintf("%06d/", l.prefixNumber.Load()) }

// runRounds records and checks rounds until ctx ends.
func (l *lane) runRounds(ctx context.Context) {
	states := map[string]keyState{}
	for ctx.Err() == nil {
		commitChanges := l.timeline.startRecording(l.bucket)
		r := l.recordRound(ctx, states)
		commitChanges(r.listChanges())
		states = l.readFinalStates(r)
		findings := checkHistory(&r.history)
		l.report.addFindings(findings...)
		l.report.countHistory(&r.history)
		if len(findings) > 0 || len(states) < len(r.keys) || l.random.IntN(4) == 0 || ctx.Err() != nil {
			l.ledger.addKeys(l.bucket, states)
			l.prefixNumber.Add(1)
			l.allowsUpdates = l.hasVersion(clusterversion.V5)
			states = map[string]keyState{}
		}
	}
}

func (l *lane) recordRound(ctx context.Context, initial map[string]keyState) *round {
	r := &round{
		prefix: l.getPrefix(), seenVersions: make([]atomic.Uint64, len(keySuffixes)), history: history{bucket: l.bucket, initial: initial},
		hasUpdates: l.allowsUpdates && l.prefixNumber.Load()%2 == 1,
	}
	for _, suffix := range keySuffixes {
		r.keys = append(r.keys, r.prefix+suffix)
	}
	writeContext, cancelWrites := context.WithTimeout(ctx, roundDuration/2+pickDuration(l.random, roundDuration))
	defer cancelWrites()
	readContext, cancelReads := context.WithCancel(context.Background())
	var writers, readers sync.WaitGroup
	for range l.writerCount {
		s := &session{lane: l, round: r, random: forkRandom(l.random)}
		writers.Go(func() { s.repeatOperation(writeContext, s.runMixedOperation) })
	}
	for range l.readerCount {
		s := &session{lane: l, round: r, random: forkRandom(l.random)}
		readers.Go(func() { s.repeatOperation(readContext, s.runReadOperation) })
	}
	collector := &session{lane: l, round: r, random: forkRandom(l.random)}
	readers.Go(func() { collector.collectGarbage(readContext) })
	writers.Wait()
	cancelReads()
	readers.Wait()
	if err := waitUntil(progressTimeout, func() error {
		_, err := collector.runGarbageListing()
		return err
	}); err != nil {
		l.report.addFindings(newFinding(promiseProgress, "list the garbage of %s: %v", l.bucket, err))
	}
	return r
}

// readFinalStates reads every key as part of r, and returns the states that no write can change.
func (l *lane) readFinalStates(r *round) map[string]keyState {
	states := map[string]keyState{}
	for _, key := range r.keys {
		final := l.getWithRetries(r.bucket, key)
		r.reads = append(r.reads, read{key, final})
		if final.code.isRetryable() {
			l.report.addFindings(newFinding(promiseProgress, "%s/%s was unreadable for %v: %v", r.bucket, key, progressTimeout, final))
			break
		}
		if slices.ContainsFunc(r.writes, func(w *write) bool { return w.key == key && w.isUnresolved() }) {
			continue
		}
		state := keyState{current: final.object, maxVersion: r.initial[key].maxVersion}
		for _, w := range r.writes {
			if answer := w.findAnswer(); w.key == key && answer != nil {
				state.maxVersion = max(state.maxVersion, answer.object.version)
			}
		}
		states[key] = state
	}
	return states
}
