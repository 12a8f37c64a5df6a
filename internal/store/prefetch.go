package store

import "github.com/zephyrline/zephyr/internal/base/prefetch"

// prefetchGroupSize is how many items a loop prefetches together. With hundreds of ranges, a replica
// has left the CPU's cache by the time of its next event.
const prefetchGroupSize = 16

// prefetchReplicas prepares for iteration index of a loop over items. getReplica may return nil.
func prefetchReplicas[T any](items []T, index int, getReplica func(item *T) *localReplica) {
	if index%prefetchGroupSize != 0 {
		return
	}
	var replicas [prefetchGroupSize]*localReplica
	for offset := range min(prefetchGroupSize, len(items)-index) {
		if replicas[offset] = getReplica(&items[index+offset]); replicas[offset] != nil {
			replicas[offset].prefetch()
		}
	}
	for _, r := range &replicas {
		if r == nil {
			continue
		}
		r.published.Prefetch()
		if r.PrefetchIndirect(); r.leader != nil {
			prefetch.ForWrite(r.leader)
		}
	}
}

func getListedReplica(item **localReplica) *localReplica { return *item }

func (r *localReplica) prefetch() { prefetch.ForWrite(r) }
