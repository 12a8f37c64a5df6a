package splitpolicy

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const evaluationInterval = 500 * time.Millisecond

// source generates ratePerSecond operations. generateKey receives the time in seconds.
type source struct {
	ratePerSecond int
	isRead        bool
	generateKey   func(seconds float64) []byte
}

type simulatedRange struct {
	descriptor *wire.Descriptor
	tracker    Tracker
	decision   Decision
}

func (r *simulatedRange) getLoad() float64 {
	return r.decision.WritesPerSecond/30_000 + r.decision.ReadsPerSecond/60_000
}

// simulation applies every decision. Each resulting range gets a new tracker, as after a move.
type simulation struct {
	t                  *testing.T
	random             *rand.Rand
	total              *wire.CellUsage
	saturatedWriteRate float64
	ranges             []*simulatedRange
	now                time.Duration
	splitTimes         []time.Duration
	// maxLoad is the load of the busiest range at the last evaluation, before its split.
	maxLoad float64
}

func newSimulation(t *testing.T) *simulation {
	d := &wire.Descriptor{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}
	return &simulation{t: t, random: rand.New(rand.NewPCG(1, 2)), ranges: []*simulatedRange{{descriptor: d}}}
}

func (s *simulation) findRange(key []byte) *simulatedRange {
	return s.ranges[slices.IndexFunc(s.ranges, func(r *simulatedRange) bool { return routing.ContainsKey(r.descriptor, key) })]
}

func (s *simulation) runFor(duration time.Duration, sources ...source) {
	for end := s.now + duration; s.now < end; {
		for _, source := range sources {
			for range source.ratePerSecond / 1000 {
				key := source.generateKey(s.now.Seconds() + s.random.Float64()/1000)
				if tracker := &s.findRange(key).tracker; source.isRead {
					tracker.RecordRead(key, 1, false)
				} else {
					tracker.RecordWrite(key)
				}
			}
		}
		if s.now += time.Millisecond; s.now%evaluationInterval == 0 {
			s.evaluateRanges()
		}
	}
}

func (s *simulation) evaluateRanges() {
	var ranges []*simulatedRange
	s.maxLoad = 0
	for _, r := range s.ranges {
		r.decision = r.tracker.Evaluate(evaluationInterval, r.descriptor, Environment{Total: s.total, SaturatedWriteRate: s.saturatedWriteRate})
		s.maxLoad = max(s.maxLoad, r.getLoad())
		if len(r.decision.SplitKeys) == 0 {
			ranges = append(ranges, r)
			continue
		}
		s.splitTimes = append(s.splitTimes, s.now)
		s.t.Logf("%v: range at %q splits at %q", s.now, r.descriptor.StartKey, r.decision.SplitKeys)
		start := r.descriptor.StartKey
		for _, end := range append(r.decision.SplitKeys, r.descriptor.EndKey) {
			require.Negative(s.t, bytes.Compare(start, end))
			ranges = append(ranges, &simulatedRange{descriptor: &wire.Descriptor{StartKey: start, EndKey: end}})
			start = end
		}
	}
	s.ranges = ranges
}

func (s *simulation) requireLoadBelow(maxLoad float64) {
	for _, r := range s.ranges {
		require.Less(s.t, r.getLoad(), maxLoad)
	}
}

func (s *simulation) requireIsolated(bucket string, key []byte) {
	d, prefix := s.findRange(key).descriptor, keys.Encode(bucket, "")
	require.GreaterOrEqual(s.t, string(d.StartKey), string(prefix))
	require.LessOrEqual(s.t, string(d.EndKey), string(keys.GetPrefixEnd(prefix)))
}

func (s *simulation) newTenants(ratePerSecond int, isRead bool) source {
	return source{ratePerSecond, isRead, func(float64) []byte {
		return keys.Encode(fmt.Sprintf("%c-tenant", 'a'+s.random.IntN(26)), fmt.Sprintf("files/%08x", s.random.Uint32()))
	}}
}

func (s *simulation) newRandomFlood(getPrefix func(seconds float64) string) source {
	return source{200_000, false, func(seconds float64) []byte {
		return keys.Encode("ingest", fmt.Sprintf("%s%08x", getPrefix(seconds), s.random.Uint32()))
	}}
}

// newStream generates keys that arrive up to maxDelaySeconds after their turn.
func (s *simulation) newStream(ratePerSecond int, prefix string, maxDelaySeconds float64) source {
	return source{ratePerSecond, false, func(seconds float64) []byte {
		return keys.Encode("ingest", fmt.Sprintf("%s%012d.json", prefix, int((10+seconds-maxDelaySeconds*s.random.Float64())*1e6)))
	}}
}

func TestLoadBelowThresholdAndShortBurstsDoNotSplit(t *testing.T) {
	s := newSimulation(t)
	for range 3 {
		s.runFor(time.Second, s.newTenants(14_000, false), s.newTenants(28_000, true))
		s.runFor(evaluationInterval, s.newTenants(100_000, false))
	}
	require.Empty(t, s.splitTimes)
}

func TestRatesConvergeAndDecayToZero(t *testing.T) {
	s := newSimulation(t)
	s.runFor(4*time.Second, s.newTenants(2000, false), s.newTenants(5000, true))
	require.InEpsilon(t, 2000, s.ranges[0].decision.WritesPerSecond, 0.01)
	require.InEpsilon(t, 5000, s.ranges[0].decision.ReadsPerSecond, 0.01)
	s.runFor(evaluationInterval)
	require.Zero(t, s.ranges[0].decision, "a collapse counts at once")
	s.ranges[0].tracker.RecordWrite(nil)
	s.runFor(2 * evaluationInterval)
	require.Positive(t, s.ranges[0].decision.WritesPerSecond, "a low rate decays")
	s.runFor(2 * time.Second)
	require.Zero(t, s.ranges[0].decision)
	require.Zero(t, s.ranges[0].tracker)
}

func TestMixedLoadSplitsOnceAtBucketBoundaries(t *testing.T) {
	s := newSimulation(t)
	s.runFor(3*time.Second, s.newTenants(20_000, false), s.newTenants(40_000, true))
	require.Equal(t, []time.Duration{time.Second}, s.splitTimes)
	require.Len(t, s.ranges, 3)
	for _, r := range s.ranges[1:] {
		require.True(t, bytes.HasSuffix(r.descriptor.StartKey, []byte("-tenant\x00")), "start key %q", r.descriptor.StartKey)
	}
	s.requireLoadBelow(0.6)
}

func TestRandomFloodSplitsOnceIntoEvenParts(t *testing.T) {
	s := newSimulation(t)
	s.runFor(3*time.Second, s.newRandomFlood(func(float64) string { return "2027/01/07/" }), s.newTenants(10_000, true))
	require.Equal(t, []time.Duration{time.Second}, s.splitTimes)
	require.Equal(t, "ingest\x002027/01/07/", string(s.ranges[1].descriptor.StartKey))
	s.requireLoadBelow(0.8)
}

func TestRandomFloodSplitsIntoOnePartPerStore(t *testing.T) {
	for _, storeCount := range []int{3, 6} {
		s := newSimulation(t)
		s.total = &wire.CellUsage{StoreCount: uint32(storeCount)} // from before the flood
		flood := s.newRandomFlood(func(float64) string { return "2027/01/07/" })
		s.runFor(time.Second, flood)
		s.total.WritesPerSecond = float64(flood.ratePerSecond)
		s.runFor(2*time.Second, flood)
		require.Equal(t, []time.Duration{time.Second}, s.splitTimes)
		loaded := slices.DeleteFunc(s.ranges, func(r *simulatedRange) bool { return r.decision.WritesPerSecond == 0 })
		require.Len(t, loaded, storeCount)
		for _, r := range loaded {
			require.InEpsilon(t, flood.ratePerSecond/storeCount, r.decision.WritesPerSecond, 0.2)
		}
	}
}

func TestRangeThatFitsOnOneStoreDoesNotSplit(t *testing.T) {
	s := newSimulation(t)
	s.total = &wire.CellUsage{StoreCount: 3, WritesPerSecond: 400_000}
	s.runFor(2*time.Second, s.newRandomFlood(func(float64) string { return "" }))
	require.Empty(t, s.splitTimes)
}

func TestHalvingSplitsOnceAtTheMedianOfTheLoad(t *testing.T) {
	s := newSimulation(t)
	s.ranges[0].tracker.StartHalving()
	skewed := source{2000, true, func(float64) []byte { return keys.Encode("zz", fmt.Sprintf("%08x", s.random.Uint32())) }}
	s.runFor(4*time.Second, skewed, s.newTenants(1000, true))
	require.Len(t, s.ranges, 2)
	require.InEpsilon(t, 1500, s.ranges[0].decision.ReadsPerSecond, 0.25)
}

func TestHalvingEndsWithoutAKeyIfTheLoadIsIndivisible(t *testing.T) {
	s := newSimulation(t)
	for name, sources := range map[string][]source{
		"idle":    nil,
		"one key": {{5000, true, func(float64) []byte { return keys.Encode("bucket", "key") }}, s.newTenants(1000, true)},
		"stream":  {s.newStream(5000, "logs/", 0.02)},
	} {
		s.ranges[0].tracker.StartHalving()
		for deadline := s.now + maxHalvingDuration; ; {
			if s.runFor(evaluationInterval, sources...); s.ranges[0].decision.EndsHalving {
				break
			}
			require.Less(t, s.now, deadline, name)
		}
		require.Empty(t, s.splitTimes, name)
	}
}

func TestHalvingCutsOutHotLoadThatNoKeyDivides(t *testing.T) {
	d := &wire.Descriptor{StartKey: []byte(keys.UserStart), EndKey: []byte(keys.UserEnd)}
	first, last := keys.Encode("bucket", "logs/0017"), keys.Encode("bucket", "logs/0042")
	require.Equal(t, [][]byte{last, keys.Encode("bucket", "logs0")},
		chooseHalvingKeys(d, []loadUnit{{firstKey: first, lastKey: last, load: 1, isStream: true}}, true))
	require.Equal(t, [][]byte{last, keys.Encode("bucket", "logs/0042\x01")},
		chooseHalvingKeys(d, []loadUnit{{firstKey: last, lastKey: last, load: 1}}, true))
}

func TestRangeThatSaturatesASlowStoreSplitsOnce(t *testing.T) {
	s := newSimulation(t)
	flood := s.newRandomFlood(func(float64) string { return "2027/01/07/" })
	flood.ratePerSecond = 12_000
	s.runFor(3*time.Second, flood)
	require.Empty(t, s.splitTimes)
	s.saturatedWriteRate = 12_000
	s.runFor(5*time.Second, flood)
	require.Equal(t, []time.Duration{4 * time.Second}, s.splitTimes)
	s.requireLoadBelow(4000.0 / hotWritesPerSecond)
}

func TestColdKeysAfterTheHotDirectoryStayOutOfItsParts(t *testing.T) {
	s := newSimulation(t)
	s.runFor(2*time.Second, s.newRandomFlood(func(float64) string { return "2027/01/07/" }))
	require.Zero(t, s.findRange(keys.Encode("ingest", "archive/file")).getLoad())
}

func TestNoRangeStaysHotAfterARollover(t *testing.T) {
	for _, rolloverSeconds := range []float64{0.3, 0.5, 0.6, 0.7, 2, 2.2, 2.45} {
		s := newSimulation(t)
		flood := s.newRandomFlood(func(seconds float64) string {
			if seconds < rolloverSeconds {
				return "2027/01/07/"
			}
			return "2027/01/08/"
		})
		// A rollover at 0.5 s, in the middle of the samples, doubles the load of each part, to about 1. Such a
		// part may split at any later time. All others must be in place 1.6 s after the rollover.
		for s.now < 5*time.Second {
			s.runFor(evaluationInterval, flood, s.newTenants(3000, false), s.newTenants(10_000, true))
			if s.now.Seconds() > rolloverSeconds+1.6 {
				require.Less(t, s.maxLoad, 1.03, "at %v after a rollover at %v s", s.now, rolloverSeconds)
			}
		}
		require.Equal(t, time.Second, s.splitTimes[0])
		if rolloverSeconds != 0.5 {
			require.LessOrEqual(t, s.splitTimes[len(s.splitTimes)-1].Seconds(), rolloverSeconds+1.6)
			s.requireLoadBelow(1)
		}
		require.LessOrEqual(t, len(s.ranges), 36)
		s.requireIsolated("ingest", keys.Encode("ingest", "2027/01/09/"))
	}
}

func TestAscendingFloodSplitsOnceAtTheTail(t *testing.T) {
	for _, maxDelaySeconds := range []float64{0, 0.05, 0.4} {
		s := newSimulation(t)
		for _, prefix := range []string{"2027/01/09/", "2027/01/10/"} {
			stream := s.newStream(100_000, prefix, maxDelaySeconds)
			recentReads := s.newStream(6000, prefix, 3)
			recentReads.isRead = true
			s.runFor(3300*time.Millisecond, stream, recentReads, s.newTenants(3000, false), s.newTenants(10_000, true))
			s.requireIsolated("ingest", stream.generateKey(s.now.Seconds()))
		}
		require.Equal(t, []time.Duration{time.Second}, s.splitTimes, "maxDelaySeconds %v", maxDelaySeconds)
		require.Len(t, s.ranges, 4)
		require.Greater(t, string(s.ranges[2].descriptor.StartKey), "ingest\x002027/01/09/000010800000")
	}
}

func TestLoadOfAStreamIsExpectedInItsTail(t *testing.T) {
	s := newSimulation(t)
	parent := s.ranges[0]
	s.runFor(time.Second, s.newStream(100_000, "logs/", 0.02), s.newTenants(10_000, false))
	require.InDeltaSlice(t, []float64{0.03, 0, 0.91, 0.06}, parent.decision.LoadShares, 0.03)
}

func TestBulkLoadAcrossBucketsDoesNotSplit(t *testing.T) {
	for _, secondsPerBucket := range []float64{0.01, 0.3, 1} {
		s := newSimulation(t)
		s.runFor(10*time.Second, source{ratePerSecond: 100_000, generateKey: func(seconds float64) []byte {
			return keys.Encode(fmt.Sprintf("tenant-%05d", int(seconds/secondsPerBucket)), fmt.Sprintf("%012.6f", seconds))
		}})
		require.Empty(t, s.splitTimes, "%v s per bucket", secondsPerBucket)
	}
}

func TestParallelStreamsAreSeparated(t *testing.T) {
	s := newSimulation(t)
	var streams []source
	for host := range 4 {
		streams = append(streams, s.newStream(35_000, fmt.Sprintf("host-%d/", host), 0.02))
	}
	s.runFor(4*time.Second, streams...)
	require.Equal(t, []time.Duration{time.Second}, s.splitTimes)
	for index := 1; index < len(streams); index++ {
		require.NotSame(t, s.findRange(streams[index-1].generateKey(4)), s.findRange(streams[index].generateKey(4)))
	}
}

func TestSingleHotKey(t *testing.T) {
	hotKey := keys.Encode("m-tenant", "files/8")
	for _, isRead := range []bool{false, true} {
		s := newSimulation(t)
		hot := source{100_000, isRead, func(float64) []byte { return hotKey }}
		s.runFor(2*time.Second, hot)
		require.Empty(t, s.splitTimes)

		s.runFor(4*time.Second, hot, s.newTenants(10_000, false))
		require.Len(t, s.splitTimes, 1)
		s.requireIsolated("m-tenant", hotKey)
	}
}

func TestSystemAndFrozenRangesDoNotSplit(t *testing.T) {
	start, end := keys.GetSystemSpan(1)
	for _, d := range []*wire.Descriptor{
		{StartKey: start, EndKey: end},
		{StartKey: []byte("a\x00"), EndKey: []byte("b"), FrozenFor: &wire.MergeIntent{}},
	} {
		var tracker Tracker
		for range 4 {
			for index := range 30_000 {
				tracker.RecordWrite(fmt.Appendf(bytes.Clone(d.StartKey), "%d", index*7919%1000))
			}
			require.Empty(t, tracker.Evaluate(evaluationInterval, d, Environment{}).SplitKeys)
		}
	}
}

func TestSplitKeysEndAtCharacterBoundaries(t *testing.T) {
	d := newSimulation(t).ranges[0].descriptor
	var tracker Tracker
	var decision Decision
	for range 2 {
		for index := range 100 {
			tracker.RecordRead(keys.Encode("bucket", string(rune(0x4e00+index*7919%5000))), 1143, false)
		}
		decision = tracker.Evaluate(evaluationInterval, d, Environment{})
	}
	require.Len(t, decision.SplitKeys, 9)
	for _, key := range decision.SplitKeys {
		require.True(t, utf8.Valid(key), "split key %q", key)
	}
}

func TestStreamThatSaturationReordersSplitsOnlyAtItsStart(t *testing.T) {
	for _, maxDelaySeconds := range []float64{1, 2} {
		s := newSimulation(t)
		s.runFor(10*time.Second, s.newStream(60_000, "2027/01/07/", maxDelaySeconds))
		require.LessOrEqual(t, slices.Max(s.splitTimes), 5*time.Second, "maxDelaySeconds=%v", maxDelaySeconds)
	}
}

func TestSurgeThatSaturatesItsStoreSplitsAfterOneInterval(t *testing.T) {
	s := newSimulation(t)
	s.runFor(time.Second, s.newTenants(2000, false))
	s.saturatedWriteRate = 40_000
	s.runFor(evaluationInterval, s.newTenants(40_000, false))
	require.Len(t, s.splitTimes, 1)

	s = newSimulation(t)
	s.runFor(time.Second, s.newTenants(20_000, false))
	s.saturatedWriteRate = 20_000
	s.runFor(evaluationInterval, s.newTenants(20_000, false))
	require.Empty(t, s.splitTimes, "a pause under steady load is no surge")
}

func TestSaturationSplitsNothingIfAllStoresAreAsBusy(t *testing.T) {
	s := newSimulation(t)
	flood := s.newRandomFlood(func(float64) string { return "2027/01/07/" })
	flood.ratePerSecond, s.total = 12_000, &wire.CellUsage{StoreCount: 12, WritesPerSecond: 48_000}
	s.runFor(3*time.Second, flood)
	s.saturatedWriteRate = 12_000
	s.runFor(3*time.Second, flood)
	require.Empty(t, s.splitTimes)
	s.total.WritesPerSecond = 24_000
	s.runFor(2*time.Second, flood)
	require.Len(t, s.splitTimes, 1)
}
