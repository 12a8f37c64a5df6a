package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newMatrix returns three live stores with the IDs 0 to 2, and a cache for each list of unreachable stores.
func newMatrix(unreachableStoreIDs ...[]uint32) *ConnectivityMatrix {
	m := &ConnectivityMatrix{}
	for id := range uint32(3) {
		m.Stores = append(m.Stores, StoreRow{ID: id, IsWorking: true, IsLive: true, IsSystemVoter: true})
	}
	for _, storeIDs := range unreachableStoreIDs {
		m.Caches = append(m.Caches, CacheRow{UnreachableStoreIDs: storeIDs})
	}
	return m
}

func TestVerdictBlamesOneEndOfEachFailure(t *testing.T) {
	stopped, pending, searched := newMatrix([]uint32{0}, []uint32{0}), newMatrix([]uint32{0}, nil), newMatrix(nil)
	stopped.Stores[0] = StoreRow{}
	pending.Stores[0].IsUnreachable, pending.Stores[0].HasFollower = true, true
	searched.Searches = [][]uint32{{1, 2}}
	for name, testCase := range map[string]struct {
		matrix                       *ConnectivityMatrix
		isStoreMissed, isCacheBlamed []bool
	}{
		"no failure":              {newMatrix(nil, nil), []bool{false, false, false}, []bool{false, false}},
		"one link":                {newMatrix([]uint32{1}, nil), []bool{false, true, false}, []bool{false, false}},
		"one cache misses two":    {newMatrix([]uint32{0, 1}, nil), []bool{false, false, false}, []bool{true, false}},
		"each cache misses one":   {newMatrix([]uint32{0}, []uint32{1}), []bool{true, true, false}, []bool{false, false}},
		"stopped store":           {stopped, []bool{false, false, false}, []bool{false, false}},
		"store keeps its ranges":  {pending, []bool{true, false, false}, []bool{true, false}},
		"search misses the store": {searched, []bool{true, false, false}, []bool{false}},
	} {
		t.Run(name, func(t *testing.T) {
			verdict := DeriveVerdict(testCase.matrix)
			require.Equal(t, testCase.isCacheBlamed, verdict.IsCacheBlamed)
			for index, store := range verdict.Stores {
				require.Equal(t, testCase.isStoreMissed[index], store.IsMissedByCaches, "store %d", index)
			}
		})
	}
}

func TestOnlyAMinorityOfStoresCountsAsDegraded(t *testing.T) {
	m := newMatrix()
	m.Stores[0].IsDegraded = true
	require.True(t, DeriveVerdict(m).Stores[0].IsDegraded)
	m.Stores[1].IsDegraded = true
	require.False(t, DeriveVerdict(m).Stores[0].IsDegraded)
}

func TestOneReportBreaksALinkBetweenWorkingStores(t *testing.T) {
	m := newMatrix()
	m.Stores[0].DownStoreIDs, m.Stores[2] = []uint32{1, 2}, StoreRow{ID: 2}
	require.Equal(t, []StoreVerdict{{UnreachableStoreIDs: []uint32{1}}, {UnreachableStoreIDs: []uint32{0}}, {}}, DeriveVerdict(m).Stores)
}

func TestFlappingLinksAreBlamedOnlyOnAMinorityOfStoresWithoutPauses(t *testing.T) {
	m := newMatrix(nil, nil, nil)
	isFlapping := func() bool { return DeriveVerdict(m).Stores[0].IsFlapping }
	m.Stores[0].HasRunWithoutPause, m.Stores[1].HasRunWithoutPause = true, true
	m.Caches[0].FlappingStoreIDs = []uint32{0}
	require.False(t, isFlapping(), "one of three caches names the store")
	m.Caches[1].FlappingStoreIDs = []uint32{0}
	require.True(t, isFlapping())
	m.Stores[0].HasRunWithoutPause = false
	require.False(t, isFlapping(), "the store has pauses")
	m.Stores[0].HasRunWithoutPause, m.Stores[1].HasFlappingWitnessLinks = true, true
	require.False(t, isFlapping(), "two of three stores have such links")
}

func TestStoresWithPausesCountAsEvidenceThatLinksFlapAtTheirOtherEnds(t *testing.T) {
	for name, addFlappingLinks := range map[string]func(*ConnectivityMatrix, uint32){
		"witnesses": func(m *ConnectivityMatrix, id uint32) { m.Stores[id].HasFlappingWitnessLinks = true },
		"caches": func(m *ConnectivityMatrix, id uint32) {
			m.Caches[0].FlappingStoreIDs = append(m.Caches[0].FlappingStoreIDs, id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := &ConnectivityMatrix{Caches: make([]CacheRow, 1)}
			for id := range uint32(3) {
				m.Stores = append(m.Stores, StoreRow{ID: id, IsWorking: true, IsLive: true, HasRunWithoutPause: id == 0})
			}
			addFlappingLinks(m, 0)
			require.True(t, DeriveVerdict(m).Stores[0].IsFlapping)
			addFlappingLinks(m, 1)
			addFlappingLinks(m, 2)
			require.False(t, DeriveVerdict(m).Stores[0].IsFlapping)
		})
	}
}
