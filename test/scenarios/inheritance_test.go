package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// initializeWitnesses reads a missing key next to key for long enough that all three witnesses are asked.
func (s *scenario) initializeWitnesses(key string) {
	for range 10 {
		s.getValue(key + "-missing")
		s.RunFor(20 * time.Millisecond)
	}
}

// warmKeys writes keys of one range, and leaves their entries in the reader's cache.
func (s *scenario) warmKeys(keys ...string) {
	s.initializeWitnesses(keys[0])
	s.putKeys(keys...)
	for _, key := range keys {
		s.getValue(key)
	}
}

// splitAndInformCaches returns once the caches know the new ranges.
func (s *scenario) splitAndInformCaches(key string) {
	s.splitRange(key)
	s.RunFor(settleDelay)
}

// holdHistoryOffers leaves the initialization of a new tag to its first check.
func (s *scenario) holdHistoryOffers() {
	s.holdMessages(func(p *simloop.Packet) bool {
		return slices.ContainsFunc(p.Message.GetInitResponse().GetTags(), func(tag *wire.TagInit) bool { return tag.Position == 0 })
	})
}

func (s *scenario) countHits(keys ...string) (hitCount int) {
	for _, key := range keys {
		if _, isHit := s.getObject(s.readerCache, key); isHit {
			hitCount++
		}
	}
	return hitCount
}

func TestEntriesSurviveSplitsUnlessTheirKeysWereWritten(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	var unchangedKeys []string
	for index := range 100 {
		unchangedKeys = append(unchangedKeys, fmt.Sprintf("%c%d", 'a'+index%26, index))
	}
	s.warmKeys(append(unchangedKeys, "a-before", "z-before", "a-between", "z-between", "a-after", "z-after")...)

	expected := map[string]simulation.Value{}
	writeBothSides := func(suffix string) {
		for _, key := range []string{"a-" + suffix, "z-" + suffix} {
			expected[key] = s.putValue(key)
		}
	}
	writeBothSides("before")
	s.splitAndInformCaches("m")
	writeBothSides("between")
	_, successor, _ := s.getReplicas("z")
	s.transferLeadership(s.getRoute("z"), successor)
	s.splitAndInformCaches("f")
	s.splitAndInformCaches("t")
	writeBothSides("after")

	require.Equal(t, len(unchangedKeys), s.countHits(unchangedKeys...))
	for _, key := range s.writtenKeys {
		if value, isChanged := expected[key]; isChanged {
			require.Equal(t, value, s.getValue(key), key)
		}
	}
}

func TestInheritanceNeedsAWitnessQuorum(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.warmKeys(rightKey)
	s.holdHistoryOffers()
	witnesses := s.GetNodes(1, simulation.RoleWitness)
	for _, store := range s.GetNodes(1, simulation.RoleStore) {
		s.holdMessages(func(p *simloop.Packet) bool {
			return p.From == store.Address && p.To == witnesses[0].Address && len(p.Message.GetAnnounceRequest().GetAnnouncements()) > 0
		})
	}
	latest := s.putValue(rightKey)
	s.splitAndInformCaches(splitKey)
	// The witness that has missed the write answers first.
	slowChecks := s.holdMessages(func(p *simloop.Packet) bool {
		return p.To != witnesses[0].Address && len(p.Message.GetCheckRequest().GetEndedIndexes()) > 0
	})
	require.Equal(t, latest, s.getValue(rightKey))
	require.True(t, slowChecks.hasMatched())
}

func TestWitnessChangeEndsInheritance(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	s.warmKeys(rightKey)
	s.splitAndInformCaches(splitKey)
	original := s.getRoute(rightKey).Range.Witnesses
	for _, witnesses := range [][]*wire.Member{s.getSpareWitnesses(rightKey), original} {
		s.finishChange(s.startReconfiguration(s.getRoute(rightKey), &wire.Reconfigure{Witnesses: witnesses}, callTimeout))
		s.RunFor(settleDelay)
	}
	latest := s.putValue(rightKey)
	s.splitAndInformCaches(rightKey)
	require.Equal(t, latest, s.getValue(rightKey))
}

func TestHistoryEndsWithItsTerm(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.warmKeys(rightKey)
	s.holdHistoryOffers()
	s.splitAndInformCaches(splitKey)
	first, second, _ := s.getReplicas(rightKey)
	s.transferLeadership(s.getRoute(rightKey), second)
	latest := s.putValue(rightKey)
	s.RunFor(settleDelay)
	s.transferLeadership(s.getRoute(rightKey), first)
	require.Equal(t, latest, s.getValue(rightKey))
}

func TestHistoryEndsWithItsTag(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	s.warmKeys(rightKey)
	s.holdHistoryOffers()
	s.splitAndInformCaches(splitKey)
	s.holdRoutingUpdates(s.readerCache)
	s.finishChange(s.startReconfiguration(s.getRoute(rightKey), &wire.Reconfigure{Witnesses: s.getSpareWitnesses(rightKey)}, callTimeout))
	// The old witnesses hear of no write, and initialize the old tag only now.
	latest := s.putValue(rightKey)
	require.Equal(t, latest, s.getValue(rightKey))
}
