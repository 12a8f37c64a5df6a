package member

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

// probeTimeout is how long FindCluster waits for a silent address whose answer could change the result.
const probeTimeout = 1500 * time.Millisecond

// ErrAmbiguousCluster means that the join addresses lead to several clusters, and to none by a majority.
var ErrAmbiguousCluster = errors.New("the join addresses belong to several clusters; correct --join")

// FindCluster probes joinAddresses, and later calls done once with the cluster to which more than
// half of the stores that answer with a cluster belong. The first answer would not do, because an
// address in an old list may have passed to another cluster. loop must not have a cluster ID.
func FindCluster(loop event.Loop, joinAddresses []string, done func(clusterID uint64, err error)) {
	addresses := appendMissing(nil, joinAddresses...)
	if len(addresses) == 0 {
		loop.Post(func() { done(0, errors.New("no join address is configured")) })
		return
	}
	tally := clusterTally{pendingCount: len(addresses), addressesByCluster: map[uint64][]string{}}
	peers, isDone := rpc.NewPool(loop), false
	probe := &wire.StoreRequest{Operation: &wire.StoreRequest_Probe{Probe: &wire.Probe{}}}
	for _, address := range addresses {
		peers.Get(address).Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: probe}}, probeTimeout, func(reply *wire.Message) {
			if isDone {
				return
			}
			tally.recordReply(address, reply)
			if clusterID := tally.findMajority(); clusterID != 0 {
				isDone = true
				done(clusterID, nil)
			} else if isDone = tally.pendingCount == 0; isDone {
				done(0, tally.describeFailure())
			}
			if isDone {
				peers.Close()
			}
		})
	}
}

// clusterTally counts the replies to the probes of FindCluster.
type clusterTally struct {
	pendingCount       int
	addressesByCluster map[uint64][]string
	// failures describes the replies without a cluster.
	failures []string
}

func (t *clusterTally) recordReply(address string, reply *wire.Message) {
	t.pendingCount--
	switch clusterID := reply.GetProbeResponse().GetClusterId(); {
	case clusterID != 0:
		t.addressesByCluster[clusterID] = append(t.addressesByCluster[clusterID], address)
	case reply.GetError() != nil:
		t.failures = append(t.failures, reply.GetError().Message)
	default:
		t.failures = append(t.failures, address+" belongs to no cluster yet")
	}
}

// findMajority returns the cluster that has a majority whatever the pending replies say, or 0.
func (t *clusterTally) findMajority() uint64 {
	total := t.pendingCount
	for _, addresses := range t.addressesByCluster {
		total += len(addresses)
	}
	for clusterID, addresses := range t.addressesByCluster {
		if 2*len(addresses) > total {
			return clusterID
		}
	}
	return 0
}

func (t *clusterTally) describeFailure() error {
	if len(t.addressesByCluster) == 0 {
		return fmt.Errorf("no join address leads to a cluster: %s", strings.Join(t.failures, "; "))
	}
	var clusters []string
	for _, clusterID := range slices.Sorted(maps.Keys(t.addressesByCluster)) {
		clusters = append(clusters, fmt.Sprintf("cluster %s at %s",
			event.FormatClusterID(clusterID), strings.Join(t.addressesByCluster[clusterID], ", ")))
	}
	return fmt.Errorf("%w: %s", ErrAmbiguousCluster, strings.Join(clusters, "; "))
}
