package driver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/workload"
)

// countPicks returns how often each of 100 keys is picked in pickCount draws.
func countPicks(popularity workload.Popularity, now time.Duration, pickCount int) []int {
	space := keyspace.NewSpace(keyspace.Config{Name: "test", AccountCount: 1, PreloadKeyCount: 100})
	picker, random, counts := newKeyPicker(popularity, space), rand.New(rand.NewPCG(1, 2)), make([]int, 100)
	for range pickCount {
		counts[picker.pickKey(random, space.GetAccount(0), now).Number]++
	}
	return counts
}

func findMostPicked(counts []int) int { return slices.Index(counts, slices.Max(counts)) }

func TestOldestPicksEachKeyOnceInOrder(t *testing.T) {
	oldest := workload.Popularity{Kind: workload.PopularityOldest}
	require.Equal(t, []int{1, 1, 1, 0}, countPicks(oldest, 0, 3)[:4])
	require.Equal(t, []int{1, 6}, countPicks(oldest, 0, 105)[98:])
}

func TestLatestPrefersTheNewestKey(t *testing.T) {
	require.Equal(t, 99, findMostPicked(countPicks(workload.Popularity{Kind: workload.PopularityLatest, Theta: 0.9}, 0, 5000)))
}

func TestHotSetGetsItsShare(t *testing.T) {
	counts := countPicks(workload.Popularity{Kind: workload.PopularityHotSet, HotKeyCount: 2, HotShare: 0.8}, 0, 10_000)
	require.InDelta(t, 8000, counts[0]+counts[1], 200)
}

func TestPopularKeysShift(t *testing.T) {
	zipf := workload.Popularity{Kind: workload.PopularityZipf, Theta: 1, ShiftInterval: 60}
	findAt := func(now time.Duration) int { return findMostPicked(countPicks(zipf, now, 5000)) }
	require.Equal(t, findAt(-90*time.Second), findAt(59*time.Second))
	require.NotEqual(t, findAt(59*time.Second), findAt(60*time.Second))
}
