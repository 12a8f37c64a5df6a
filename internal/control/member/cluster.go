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

// reprobeDelay separates the probes of an address that fails during that wait.
const reprobeDelay = 100 * time.Millisecond

// FindCluster probes joinAddresses, and later calls done once with the cluster of the majority of the
// stores that answer with one. loop must not have a cluster ID.
func FindCluster(loop event.Loop, joinAddresses []string, done func(clusterID uint64, err error)) {
	peers := rpc.NewPool(loop)
	pollClusters(loop, peers, joinAddresses, func(clusterID uint64, err error) {
		peers.Close()
		done(clusterID, err)
	})
}

// pollClusters is FindCluster on connections that stay open. A handshake with a busy store can outlast
// probeTimeout, so a caller that tries again must not start it anew.
func pollClusters(loop event.Loop, peers *rpc.Pool, joinAddresses []string, done func(clusterID uint64, err error)) {
	addresses := appendMissing(nil, joinAddresses...)
	if len(addresses) == 0 {
		loop.Post(func() { done(0, errors.New("no join address is configured")) })
		return
	}
	s := &clusterPoll{loop: loop, peers: peers, deadline: loop.Now() + probeTimeout, done: done, votes: rpc.ClusterIDVotes{}, failures: map[string]string{}}
	for _, address := range addresses {
		s.probe(address)
	}
}

// clusterPoll is one call of pollClusters.
type clusterPoll struct {
	loop     event.Loop
	peers    *rpc.Pool
	deadline time.Duration
	// done is nil once it has been called.
	done         func(clusterID uint64, err error)
	pendingCount int
	votes        rpc.ClusterIDVotes
	// failures describes, by address, the replies without a cluster.
	failures map[string]string
}

func (s *clusterPoll) probe(address string) {
	s.pendingCount++
	request := &wire.StoreRequest{Operation: &wire.StoreRequest_Probe{Probe: &wire.Probe{}}}
	s.peers.Get(address).Call(&wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}, s.deadline-s.loop.Now(),
		func(reply *wire.Message) { s.handleReply(address, reply) })
}

func (s *clusterPoll) handleReply(address string, reply *wire.Message) {
	if s.done == nil {
		return
	}
	s.pendingCount--
	switch clusterID := reply.GetProbeResponse().GetClusterId(); {
	case clusterID != 0:
		s.votes.Add(clusterID, address)
	case reply.GetError() != nil:
		s.failures[address] = reply.GetError().Message
		s.loop.After(reprobeDelay, func() { // A store that was starting can outvote the silent ones.
			if s.done != nil && s.loop.Now() < s.deadline {
				s.probe(address)
			}
		})
	default:
		s.failures[address] = address + " belongs to no cluster yet"
	}
	switch clusterID := s.votes.FindMajority(s.pendingCount); {
	case clusterID != 0:
		s.finish(clusterID, nil)
	case s.pendingCount > 0:
	case len(s.votes) > 0:
		s.finish(0, fmt.Errorf("no cluster has most of the --join addresses: %v", s.votes))
	default:
		s.finish(0, fmt.Errorf("no --join address leads to a cluster: %s", strings.Join(slices.Sorted(maps.Values(s.failures)), "; ")))
	}
}

func (s *clusterPoll) finish(clusterID uint64, err error) {
	done := s.done
	s.done = nil
	done(clusterID, err)
}
