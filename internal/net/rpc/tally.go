package rpc

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// ClusterTally holds, by cluster ID, the configured addresses that have answered. A process without a
// cluster chooses by majority, because an address in an old list may have passed to another cluster.
type ClusterTally map[uint64][]string

// Add records that address belongs to clusterID.
func (t ClusterTally) Add(clusterID uint64, address string) {
	t[clusterID] = append(t[clusterID], address)
}

// FindMajority returns the cluster that has more than half of the addresses whatever pendingCount
// further answers say, or 0.
func (t ClusterTally) FindMajority(pendingCount int) uint64 {
	addressCount := pendingCount
	for _, addresses := range t {
		addressCount += len(addresses)
	}
	for clusterID, addresses := range t {
		if 2*len(addresses) > addressCount {
			return clusterID
		}
	}
	return 0
}

// String lists each cluster with its addresses.
func (t ClusterTally) String() string {
	var clusters []string
	for _, clusterID := range slices.Sorted(maps.Keys(t)) {
		addresses := slices.Sorted(slices.Values(t[clusterID]))
		clusters = append(clusters, fmt.Sprintf("cluster %s at %s", event.FormatClusterID(clusterID), strings.Join(addresses, ", ")))
	}
	return strings.Join(clusters, "; ")
}
