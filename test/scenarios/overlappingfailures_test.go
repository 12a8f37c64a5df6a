package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/simulation"
)

const (
	// maxOverlapOutage bounds the time from the return of a majority to the next write, on six machines.
	maxOverlapOutage = 5 * time.Second
	rebootDuration   = 8 * time.Second
)

// sixMachines has a store, a witness and a cache on each machine, and two machines in each zone.
var sixMachines = simulation.Options{StoreCount: 6, WitnessCount: 6, CacheCount: 6, ZoneCount: 3}

// overlap is a cell of six machines in which failures overlap. The range of leftKey has one voter in each zone.
type overlap struct {
	*scenario
	// The voter lagging misses the last write, lost stays down in the end, and survivor may lose its disk.
	lagging, lost, survivor *node
	// images has the disks of the survivor's machine from before the last write.
	images map[*node]*vfs.MemFS
	latest simulation.Value
}

// overlappingFailures end with a running majority of every range.
var overlappingFailures = map[string]func(o *overlap){
	"zones are partitioned in turn": func(o *overlap) {
		o.setUnreachable(o.getZone(o.lagging), true)
		o.RunFor(10 * time.Second)
		o.writeLastValue()
		o.setUnreachable(o.getZone(o.lagging), false)
		o.setUnreachable(o.getZone(o.lost), true)
	},
	"machines are down in turn": func(o *overlap) {
		cutPower(o.getMachine(o.lagging))
		o.RunFor(10 * time.Second)
		o.writeLastValue()
		cutPower(o.getMachine(o.lost))
		o.RunFor(2 * time.Second)
		startNodes(o.getMachine(o.lagging)...)
	},
	"a zone is lost during a planned reboot": func(o *overlap) {
		for _, n := range o.getMachine(o.lagging) {
			n.DrainAndStop()
		}
		o.RunFor(10 * time.Second)
		o.writeLastValue()
		cutPower(o.getZone(o.lost))
		o.RunFor(2 * time.Second)
		startNodes(o.getMachine(o.lagging)...)
	},
	"a machine reboots 1 s after the loss of a zone": func(o *overlap) {
		o.writeLastValue()
		cutPower(o.getZone(o.lost))
		o.RunFor(time.Second)
		cutPower(o.getMachine(o.survivor))
		o.RunFor(rebootDuration)
		startNodes(o.getMachine(o.survivor)...)
	},
	"a machine does not return from a power loss": func(o *overlap) { o.cyclePowerWithout(o.getMachine(o.lost)) },
	"a zone does not return from a power loss":    func(o *overlap) { o.cyclePowerWithout(o.getZone(o.lost)) },
	"a rolling restart begins 1 s after the loss of a machine": func(o *overlap) {
		o.writeLastValue()
		cutPower(o.getMachine(o.lost))
		o.RunFor(time.Second)
		for _, store := range o.selectStores(func(store *node) bool { return store != o.lost }) {
			restartNodes(o.getMachine(store)...)
			o.RunFor(2 * time.Second)
		}
	},
}

func TestSixMachinesResumeAfterOverlappingFailures(t *testing.T) {
	forEachOverlap(t, func(o *overlap, injectFailures func(*overlap)) {
		injectFailures(o)
		o.requireWriteWithin(rightKey, maxOverlapOutage)
		require.Equal(o.t, o.latest, o.getValue(leftKey))
	})
}

// The hand-off waits for a commit, which needs the witness on the same machine. That returns only after the store has stopped.
func TestStoppingStoreGivesUpAHandOffThatCannotCommit(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, witnesses := s.getLeader(leftKey), s.GetNodes(1, simulation.RoleWitness)
	s.putValue(leftKey)
	cutPower([]*node{witnesses[0], witnesses[1], s.readerCache})
	s.startWrite(s.writer, s.newWrite(leftKey))
	s.RunFor(50 * time.Millisecond)
	leader.DrainAndStop()
	s.RunFor(1500 * time.Millisecond)
	require.False(t, leader.IsRunning())
}

// Only the lost voter then has the last write. No position that is saved lazily reveals a rollback.
func TestSixMachinesLoseNoWriteToOverlappingFailuresAndOneDisk(t *testing.T) {
	t.Parallel()
	for name, alterDisk := range map[string]func(n *node, image *vfs.MemFS){
		"rolled back": (*node).RestoreDisk,
		"wiped":       func(n *node, _ *vfs.MemFS) { n.Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			forEachOverlap(t, func(o *overlap, injectFailures func(*overlap)) {
				o.dropDurablePositions()
				o.images = map[*node]*vfs.MemFS{}
				injectFailures(o)
				for _, n := range o.getMachine(o.survivor) {
					alterDisk(n, o.images[n])
					n.Start()
				}
				o.interceptors = []*interceptor{o.controller}
				o.requireNoWrite(rightKey, 2*maxOverlapOutage)
				if value, failure := o.attemptGet(leftKey); failure == nil {
					require.Equal(o.t, o.latest, value)
				}

				o.Heal()
				o.StartAll()
				require.Equal(o.t, o.latest, o.getValue(leftKey))
			})
		})
	}
}

// forEachOverlap runs script for each of overlappingFailures, with the leader on the lost voter and on the survivor.
func forEachOverlap(t *testing.T, script func(o *overlap, injectFailures func(*overlap))) {
	t.Parallel()
	for name, injectFailures := range overlappingFailures {
		for leaderName, isLeaderLost := range map[string]bool{"the leader is lost": true, "the leader survives": false} {
			t.Run(name+"/"+leaderName, func(t *testing.T) {
				o := &overlap{scenario: newScenario(t, sixMachines)}
				if o.survivor, o.lost, o.lagging = o.getReplicas(leftKey); isLeaderLost {
					o.survivor, o.lost = o.lost, o.survivor
				}
				// The clients use the other machine in the survivor's zone, which only a power loss stops.
				caches := o.GetNodes(1, simulation.RoleCache)
				cache := caches[slices.IndexFunc(caches, func(n *node) bool { return n.Zone == o.survivor.Zone && !slices.Contains(o.getMachine(o.survivor), n) })]
				o.reader, o.writer = o.NewPinnedClient(cache), o.NewPinnedClient(cache)
				o.putValue(leftKey)
				script(o, injectFailures)
			})
		}
	}
}

// writeLastValue keeps the write from the lagging voter for good, if the survivor's disk will be altered.
func (o *overlap) writeLastValue() {
	if o.images != nil {
		for _, n := range o.getMachine(o.survivor) {
			o.images[n] = n.SaveDisk()
		}
		o.holdAppends(leftKey, o.lagging)
		o.holdSnapshotChunks(o.lagging)
	}
	o.latest = o.putValue(leftKey)
}

func (o *overlap) cyclePowerWithout(missing []*node) {
	o.writeLastValue()
	cutPower(o.Nodes)
	o.RunFor(2 * time.Second)
	startNodes(slices.DeleteFunc(slices.Clone(o.Nodes), func(n *node) bool { return slices.Contains(missing, n) })...)
}

// getMachine returns store, and the witness and the cache that have its number.
func (s *scenario) getMachine(store *node) []*node {
	index := slices.Index(s.GetNodes(1, simulation.RoleStore), store)
	return []*node{store, s.GetNodes(1, simulation.RoleWitness)[index], s.GetNodes(1, simulation.RoleCache)[index]}
}

func (s *scenario) getZone(store *node) []*node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *node) bool { return n.Zone != store.Zone })
}

// setUnreachable blocks or unblocks all traffic between group and the other nodes.
func (s *scenario) setUnreachable(group []*node, isUnreachable bool) {
	for _, inside := range group {
		for _, other := range s.Nodes {
			if !slices.Contains(group, other) {
				s.SetPartition(inside.Address, other.Address, isUnreachable)
				s.SetPartition(other.Address, inside.Address, isUnreachable)
			}
		}
	}
}

func cutPower(nodes []*node) {
	for _, n := range nodes {
		n.CutPower()
	}
}
