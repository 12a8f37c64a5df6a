package health

import "slices"

// ConnectivityMatrix is what a cell's controller knows about who reaches whom.
type ConnectivityMatrix struct {
	Stores []StoreRow
	// Caches are those that serve.
	Caches []CacheRow
	// Searches has an element for each cache that reaches other stores but not the controller: the IDs of those stores.
	Searches [][]uint32
}

// StoreRow describes one store.
type StoreRow struct {
	ID uint32
	// IsWorking means that the store and the controller reach each other, and IsLive that it is not draining either.
	IsWorking, IsLive bool
	// IsSystemVoter means that each search tries the store.
	IsSystemVoter bool
	// IsUnreachable means that earlier verdicts have excluded the store for IsMissedByCaches.
	IsUnreachable bool
	// HasFollower means that a working replica of a user range follows the store. It is read only if IsUnreachable or not IsWorking.
	HasFollower bool
	// IsDegraded means that the store's monitor has excluded it.
	IsDegraded bool
	// HasRunWithoutPause and HasFlappingWitnessLinks are from the store's report.
	HasRunWithoutPause, HasFlappingWitnessLinks bool
	// DownStoreIDs are the stores to which its monitor reports a link as down.
	DownStoreIDs []uint32
}

// CacheRow has the stores that one cache fails to reach, always or again and again.
type CacheRow struct {
	UnreachableStoreIDs, FlappingStoreIDs []uint32
}

func (c CacheRow) missesStore(store StoreRow) bool {
	return slices.Contains(c.UnreachableStoreIDs, store.ID)
}

// Verdict has an element for each row of a matrix.
type Verdict struct {
	Stores []StoreVerdict
	// IsCacheBlamed means that the cache should get no clients.
	IsCacheBlamed []bool
}

// StoreVerdict says which work a store should not get.
type StoreVerdict struct {
	// IsMissedByCaches means that the store should lead no range, and IsDegraded no user range.
	IsMissedByCaches, IsDegraded bool
	// IsFlapping means that the store should lead no user range, because its links to most caches or witnesses keep stalling.
	IsFlapping bool
	// UnreachableStoreIDs are the working stores that the store can neither lead nor follow.
	UnreachableStoreIDs []uint32
}

// DeriveVerdict assigns each failure between a cache and a store to one of them. A store is blamed if most caches
// name it, if they name no other, or if every cache names one, because that restores their service. So is one that the
// controller cannot reach either. Otherwise, and while the store fails to hand off a range, the cache is blamed.
func DeriveVerdict(m *ConnectivityMatrix) Verdict {
	verdict := Verdict{IsCacheBlamed: make([]bool, len(m.Caches))}
	namedStores := slices.DeleteFunc(slices.Clone(m.Stores), func(store StoreRow) bool { return !store.IsWorking || m.countReporters(store) == 0 })
	hasConnectedCache := slices.ContainsFunc(m.Caches, func(cache CacheRow) bool { return !slices.ContainsFunc(namedStores, cache.missesStore) })
	hasConnectedStore := slices.ContainsFunc(m.Stores, func(store StoreRow) bool { return store.IsLive && m.countReporters(store) == 0 })
	// A minority of the caches must not take away the successors of a store that must hand off.
	areNamedStoresFaulty := len(namedStores) == 1 || !hasConnectedCache && hasConnectedStore && !slices.ContainsFunc(m.Stores, m.mustHandOff)
	// A degraded store is better than none.
	canSpareDegradedStores := 2*countMatches(m.Stores, func(store StoreRow) bool { return store.IsLive && store.IsDegraded }) <
		countMatches(m.Stores, func(store StoreRow) bool { return store.IsLive })
	// If half of the stores have such links, with or without pauses, the fault is at their other ends.
	canSpareFlappingStores := 2*countMatches(m.Stores, func(store StoreRow) bool {
		return store.IsLive && (store.IsDegraded || store.IsUnreachable || m.hasFlappingLinks(store))
	}) < countMatches(m.Stores, func(store StoreRow) bool { return store.IsLive })

	for _, store := range m.Stores {
		isNamed := m.countReporters(store) > 0
		isFaulty := m.mustHandOff(store) || areNamedStoresFaulty && store.IsWorking && isNamed
		// A leader may reach no successor, or be out of the controller's reach.
		isHandOffPending := store.IsUnreachable && store.HasFollower
		for index, cache := range m.Caches {
			if isNamed && cache.missesStore(store) && (!isFaulty || isHandOffPending) {
				verdict.IsCacheBlamed[index] = true
			}
		}
		verdict.Stores = append(verdict.Stores, StoreVerdict{
			IsMissedByCaches: isFaulty, IsDegraded: store.IsDegraded && canSpareDegradedStores, UnreachableStoreIDs: m.listUnreachableStores(store),
			IsFlapping: canSpareFlappingStores && m.isFlapping(store),
		})
	}
	return verdict
}

// countReporters returns how many caches miss store. It is 0 for a store that seems to have stopped.
func (m *ConnectivityMatrix) countReporters(store StoreRow) int {
	if !store.IsWorking && !store.HasFollower {
		return 0
	}
	reporterCount := countMatches(m.Caches, func(cache CacheRow) bool { return cache.missesStore(store) })
	if store.IsWorking && store.IsSystemVoter {
		reporterCount += countMatches(m.Searches, func(storeIDs []uint32) bool { return !slices.Contains(storeIDs, store.ID) })
	}
	return reporterCount
}

// isFlapping is false for a store with pauses. They look the same to a cache, and may come from a load that would follow its ranges.
func (m *ConnectivityMatrix) isFlapping(store StoreRow) bool {
	return store.HasRunWithoutPause && m.hasFlappingLinks(store)
}

func (m *ConnectivityMatrix) hasFlappingLinks(store StoreRow) bool {
	reporterCount := countMatches(m.Caches, func(cache CacheRow) bool { return slices.Contains(cache.FlappingStoreIDs, store.ID) })
	return store.IsWorking && (store.HasFlappingWitnessLinks || 2*reporterCount > len(m.Caches))
}

func (m *ConnectivityMatrix) mustHandOff(store StoreRow) bool {
	reporterCount := m.countReporters(store)
	return 2*reporterCount > len(m.Caches)+len(m.Searches) || !store.IsWorking && reporterCount > 0
}

// listUnreachableStores takes the word of either end of a link, because a store of version 4 reports none.
func (m *ConnectivityMatrix) listUnreachableStores(store StoreRow) (storeIDs []uint32) {
	for _, other := range m.Stores {
		if store.IsWorking && other.IsWorking && (slices.Contains(store.DownStoreIDs, other.ID) || slices.Contains(other.DownStoreIDs, store.ID)) {
			storeIDs = append(storeIDs, other.ID)
		}
	}
	return storeIDs
}

func countMatches[T any](values []T, isMatch func(T) bool) (count int) {
	for _, value := range values {
		if isMatch(value) {
			count++
		}
	}
	return count
}
