package store

import (
	"maps"
	"math"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/writeop"
)

const (
	// A flood may put the store's writes of targetLag ahead of a voter, besides those of the voter's latency.
	// That window is at most 1/lagMemoryDivisor of the logs' memory.
	targetLag, lagMemoryDivisor = 400 * time.Millisecond, 4
	minLagWindowBytes           = 64 << 10
	// maxAcknowledgementInterval is about the longest sync of a disk that does not count as stalled.
	maxAcknowledgementInterval = time.Second

	// Whatever the lag, an account may write at the highest of three rates. The first is steadyRateFactor times its
	// steady rate, which leaves room for bursts.
	steadyRateFactor = 2
	// The second is 1/peakRateDivisor of the store's highest rate since the lag began.
	peakRateDivisor = 16
	// The third fills the logs' memory in quietFillTime, within these bounds in bytes per second.
	quietFillTime, minQuietRate, maxQuietRate = 16 * time.Second, 64 << 10, 2 << 20

	// These are the time constants of the means. A steady rate rises with steadyRiseTime only while no voter lags.
	recentRateTime, steadyRiseTime, steadyChangeTime = time.Second, 3 * time.Second, 30 * time.Second

	// accountSampleBytes is the size of the entries for which one sample of an account stands.
	accountSampleBytes = 32 << 10
)

// lagThrottle keeps a flood from leaving a running voter behind, which the latency of the quorum does not show. While
// one lags, what an account writes beyond its allowance waits in the proposer's queue for the voter's progress.
//
// The allowance is what keeps a slow voter from slowing a quiet account or a steady load. Such a load can still
// outrun the voter, and the range then counts as under-replicated.
type lagThrottle struct {
	maxWindowBytes, quietRate float64

	// accounts has those that were sampled recently. It covers the ranges that the store follows too, so that a load
	// stays steady when its leader changes or its range splits.
	accounts map[uint32]*accountRate
	// recentRate is the sum of that of all accounts, and peakRate its maximum since a voter began to lag.
	recentRate, peakRate float64

	// lags has, by ID, the stores that have recently lacked committed entries.
	lags map[uint32]*storeLag
	// laggingStoreIDs has the stores that lacked over half of the window in committed entries at a tick. They stay until retentionEndsAt,
	// which is recentRateTime after writes were last blocked. A flood's backlog would otherwise be admitted at once.
	laggingStoreIDs []uint32
	retentionEndsAt time.Duration
	// creditBytes is what the furthest store left of the window at the last tick, less what has been admitted
	// beyond the allowances since.
	creditBytes int
}

// storeLag is what the voters on another store lack of the ranges that this one leads.
type storeLag struct {
	// Lag sums the arguments of recordLag until the next tick. previousBytes is CommittedBytes at the last one.
	replica.Lag
	previousBytes int
	// intervals has the last times in which the lag did not fall, the latest first. interval is the current one.
	intervals [4]time.Duration
	interval  time.Duration
}

// takeLag ends a tick.
func (s *storeLag) takeLag() (lag replica.Lag) {
	lag, s.Lag = s.Lag, replica.Lag{}
	s.interval = min(s.interval+tickInterval, maxAcknowledgementInterval)
	if lag.CommittedBytes < s.previousBytes && s.previousBytes < math.MaxInt32 {
		copy(s.intervals[1:], s.intervals[:])
		s.intervals[0], s.interval = s.interval, 0
	} else if lag.CommittedBytes == 0 || lag.CommittedBytes >= math.MaxInt32 {
		copy(s.intervals[1:], s.intervals[:])
		s.intervals[0], s.interval = 0, 0
	}
	s.previousBytes = lag.CommittedBytes
	return lag
}

// getLatency returns the lag that fewer writes would not shorten. A store with a slow disk acknowledges once per
// sync, and an entry waits for up to two. One that lacks throughput acknowledges all the time.
func (s *storeLag) getLatency() time.Duration { return 2 * slices.Max(s.intervals[:]) }

func (s *storeLag) isIdle() bool { return s.previousBytes == 0 && s.getLatency() == 0 }

// accountRate has the rates of one account's writes on a store, in bytes per second.
type accountRate struct {
	// steadyRate is what the account writes without waiting for admission. It fades while the account waits.
	recentRate, steadyRate float64
	// waitEndsAt is recentRateTime after the account's last wait.
	waitEndsAt time.Duration
	allowance  admission.TokenBucket
}

func newLagThrottle(maxLogMemoryBytes int) *lagThrottle {
	return &lagThrottle{
		maxWindowBytes: float64(maxLogMemoryBytes / lagMemoryDivisor),
		quietRate:      min(max(float64(maxLogMemoryBytes)/quietFillTime.Seconds(), minQuietRate), maxQuietRate),
		accounts:       map[uint32]*accountRate{}, lags: map[uint32]*storeLag{},
	}
}

// recordSamples takes the accounts of an accountSampler.
func (t *lagThrottle) recordSamples(accounts []uint32) {
	const sampleRate = accountSampleBytes / float64(recentRateTime/time.Second)
	for _, account := range accounts {
		if t.accounts[account] == nil {
			t.accounts[account] = &accountRate{allowance: admission.TokenBucket{MaxAge: recentRateTime}}
		}
		t.accounts[account].recentRate += sampleRate
		t.recentRate += sampleRate
	}
}

// recordLag takes the results of replica.Leader.VisitLags, once between two ticks.
func (t *lagThrottle) recordLag(storeID uint32, lag replica.Lag) {
	if t.lags[storeID] == nil {
		t.lags[storeID] = &storeLag{}
	}
	t.lags[storeID].CommittedBytes += lag.CommittedBytes
	t.lags[storeID].UncommittedBytes += lag.UncommittedBytes
}

func (t *lagThrottle) getWindowBytes(voterLatency time.Duration) int {
	return int(max(min(t.recentRate*(targetLag+voterLatency).Seconds(), t.maxWindowBytes), minLagWindowBytes))
}

func (t *lagThrottle) tick(now time.Duration) {
	if t.creditBytes = t.getWindowBytes(2 * maxAcknowledgementInterval); now >= t.retentionEndsAt {
		t.laggingStoreIDs = t.laggingStoreIDs[:0]
	}
	for storeID, store := range t.lags {
		lag := store.takeLag()
		windowBytes := t.getWindowBytes(store.getLatency())
		if lag.CommittedBytes > windowBytes/2 && !slices.Contains(t.laggingStoreIDs, storeID) {
			t.laggingStoreIDs = append(t.laggingStoreIDs, storeID)
		}
		if slices.Contains(t.laggingStoreIDs, storeID) {
			t.creditBytes = min(t.creditBytes, windowBytes-lag.CommittedBytes-lag.UncommittedBytes)
		} else if store.isIdle() {
			delete(t.lags, storeID)
		}
	}
	isLagging := len(t.laggingStoreIDs) > 0
	if t.peakRate = max(t.peakRate, t.recentRate); !isLagging {
		t.peakRate = t.recentRate
	}
	t.recentRate = advanceMean(t.recentRate, 0, recentRateTime)
	maps.DeleteFunc(t.accounts, func(_ uint32, a *accountRate) bool {
		a.advanceRates(isLagging, now)
		a.allowance.SetRate(max(steadyRateFactor*a.steadyRate, t.peakRate/peakRateDivisor, t.quietRate), now)
		return max(a.recentRate, a.steadyRate) < minQuietRate/4
	})
}

// advanceMean returns the exponential mean with timeConstant after one tick of value.
func advanceMean(mean, value float64, timeConstant time.Duration) float64 {
	return mean + (value-mean)*float64(tickInterval)/float64(timeConstant)
}

func (a *accountRate) advanceRates(isLagging bool, now time.Duration) {
	switch {
	case now < a.waitEndsAt:
		a.steadyRate = advanceMean(a.steadyRate, 0, steadyChangeTime)
	case a.recentRate > a.steadyRate && !isLagging:
		a.steadyRate = advanceMean(a.steadyRate, a.recentRate, steadyRiseTime)
	default:
		a.steadyRate = advanceMean(a.steadyRate, a.recentRate, steadyChangeTime)
	}
	a.recentRate = advanceMean(a.recentRate, 0, recentRateTime)
}

func (t *lagThrottle) hasLaggingVoter(r *localReplica) bool {
	return len(t.laggingStoreIDs) > 0 && slices.ContainsFunc(r.GetDescriptor().Replicas, func(member *wire.Replica) bool {
		return routing.IsVoter(member) && slices.Contains(t.laggingStoreIDs, member.Store.Id)
	})
}

// checkBlocked reports whether the writes of account to a range with a lagging voter must wait.
func (t *lagThrottle) checkBlocked(account uint32, now time.Duration) bool {
	isBlocked := t.creditBytes <= 0 && t.isBeyondAllowance(account, now)
	if isBlocked {
		t.retentionEndsAt = now + recentRateTime
	}
	return isBlocked
}

func (t *lagThrottle) isBeyondAllowance(account uint32, now time.Duration) bool {
	a := t.accounts[account]
	return a != nil && a.allowance.GetDelay(now) > 0
}

// chargeWrites follows the admission of writes to a range with a lagging voter.
func (t *lagThrottle) chargeWrites(writes []*wire.Write, now time.Duration) {
	for _, write := range writes {
		if byteCount := countLogBytes(write); t.creditBytes > 0 && t.isBeyondAllowance(write.Account, now) {
			t.creditBytes -= byteCount
		} else if a := t.accounts[write.Account]; a != nil {
			a.allowance.Charge(byteCount)
		}
	}
}

// recordWait notes that account, as one of the heavy ones, has waited for admission.
func (t *lagThrottle) recordWait(account uint32, wait, now time.Duration) {
	if wait >= tickInterval/2 && t.accounts[account] != nil {
		t.accounts[account].waitEndsAt = now + recentRateTime
	}
}

func countLogBytes(write *wire.Write) int { return writeop.CountBytes(write) + writeOverheadBytes }

// accountSampler records the account of one byte in each accountSampleBytes of the applied entries.
type accountSampler struct {
	accounts []uint32
	// byteCount is the size of the entries since the last sample.
	byteCount int
}

func (s *accountSampler) addEntry(writes []*wire.Write, entryBytes int) {
	if s.byteCount+entryBytes < accountSampleBytes {
		s.byteCount += entryBytes
		return
	}
	for _, write := range writes {
		for s.byteCount += countLogBytes(write); s.byteCount >= accountSampleBytes; s.byteCount -= accountSampleBytes {
			s.accounts = append(s.accounts, write.Account)
		}
	}
}
