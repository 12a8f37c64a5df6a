package rpc

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// ClusterIDVotes holds, by cluster ID, the configured addresses that have answered. A process without a
// cluster chooses by majority, because an address in an old list may have passed to another cluster.
type ClusterIDVotes map[uint64][]string

// Add records that address belongs to clusterID.
func (t ClusterIDVotes) Add(clusterID uint64, address string) {
	t[clusterID] = append(t[clusterID], address)
}

// FindMajority returns the cluster that has more than half of the addresses whatever pendingCount
// further answers say, or 0.
func (t ClusterIDVotes) FindMajority(pendingCount int) uint64 {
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
func (t ClusterIDVotes) String() string {
	var clusters []string
	for _, clusterID := range slices.Sorted(maps.Keys(t)) {
		addresses := slices.Sorted(slices.Values(t[clusterID]))
		clusters = append(clusters, fmt.Sprintf("cluster %s at %s", event.FormatClusterID(clusterID), strings.Join(addresses, ", ")))
	}
	return strings.Join(clusters, "; ")
}
