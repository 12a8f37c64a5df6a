package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// These runs have faults that the injector's are too short or too many for. No operator helps.

// runOutageSeeds runs inject beside random clients and range changes, for a quarter as many seeds as
// TestRandomFaults has. It then starts all nodes, and checks the outcome.
func runOutageSeeds(t *testing.T, options Options, inject func(c *Cluster, clients *workload, changes *changer) error) {
	options.Log = getLogOptions()
	for index := range max(1, *seedCount/4) {
		seed := *firstSeed + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := NewCluster(seed, options)
			defer c.Close()
			require.NoError(t, c.Bootstrap())
			c.RunFor(time.Second)
			clients := newWorkload(c)
			changes := newChanger(c, clients.keys)
			changes.changes = []func(*changer, *wire.Route){(*changer).split, (*changer).merge, (*changer).move}
			require.NoError(t, inject(c, clients, changes))
			changes.isStopped = true
			c.StartAll()
			require.NoError(t, errors.Join(clients.stopAndCheckProgress(), c.WaitUntilConsistent(), c.History.Check()))
		})
	}
}

func TestRandomFaultsOfOneStore(t *testing.T) {
	options := Options{StoreCount: 4}
	options.Controller.DeadTimeout = 2 * controller.MinDeadTimeout
	runOutageSeeds(t, options, func(c *Cluster, _ *workload, _ *changer) error {
		random := c.Rand()
		failing := pick(random, c.GetNodes(1, RoleStore)...)
		for range 3 {
			other := pick(random, c.GetNodes(1, pick(random, RoleStore, RoleStore, RoleWitness))...)
			pick(random, failing.Kill, failing.CutPower, failing.Start, failing.Start,
				func() { c.SetPartition(failing.Address, other.Address, true) },
				func() { c.SetPartition(other.Address, failing.Address, true) })()
			c.RunFor(c.Draw(simloop.Interval{Max: 2 * time.Second}))
		}
		failing.Destroy()
		return nil
	})
}

// The stores of one range stay down until the controller could retire them, while a store with outdated
// descriptors returns to a new controller.
func TestRandomFaultsWithALongOutage(t *testing.T) {
	options := Options{StoreCount: 7}
	options.Controller.DeadTimeout, options.Controller.SuspectTimeout = controller.MinDeadTimeout, controller.MinDeadTimeout/2
	runOutageSeeds(t, options, func(c *Cluster, clients *workload, changes *changer) error {
		pickReplicas := func() []*wire.Replica {
			return pick(c.Rand(), slices.DeleteFunc(c.ListRoutes(), func(route *wire.Route) bool { return routing.IsSystem(route.Range) })...).Range.Replicas
		}
		outdated := c.FindNode(pick(c.Rand(), pickReplicas()...).Store.Id)
		outdated.Kill()
		c.RunFor(2 * controller.MinDeadTimeout)
		changes.isStopped = true
		if err := clients.stopAndCheckProgress(); err != nil {
			return err
		}
		away := &wire.Descriptor{Replicas: pickReplicas()}
		for _, store := range c.GetNodes(1, RoleStore) {
			if store.Kill(); routing.FindReplicaOnStore(away, store.GetID()) == nil {
				store.Start()
			}
		}
		c.RunFor(15 * controller.MinDeadTimeout)
		for _, store := range c.GetNodes(1, RoleStore) {
			store.Start()
			store.Process.SetWorkDelay(simloop.Interval{Max: 20 * time.Millisecond}) // Heartbeats precede the end of the replay.
		}
		return nil
	})
}

// Stores replay many splits and merges so slowly that snapshots and removals arrive meanwhile.
func TestRandomFaultsDuringReplays(t *testing.T) {
	runOutageSeeds(t, Options{}, func(c *Cluster, clients *workload, changes *changer) error {
		changes.gap.Max, changes.changes = 300*time.Millisecond, []func(*changer, *wire.Route){(*changer).split, (*changer).merge}
		c.RunFor(5 * time.Second)
		changes.isStopped = true
		err := clients.stopAndCheckProgress()
		for _, store := range sample(c.Rand(), c.GetNodes(1, RoleStore), 2) {
			store.Kill()
			store.Start()
			store.Process.SetWorkDelay(simloop.Interval{Max: pick(c.Rand(), 300*time.Millisecond, 900*time.Millisecond)})
			c.RunFor(15 * time.Second)
			store.Process.SetWorkDelay(simloop.DefaultWorkDelay)
		}
		return err
	})
}

// All stores lose power just after a client's write is answered, while their syncs are slow. An acknowledgement that
// precedes its sync loses a write only if no store has synced it, which a power loss at a random time rarely finds.
func TestRandomFaultsDuringSlowSyncs(t *testing.T) {
	runOutageSeeds(t, Options{}, func(c *Cluster, _ *workload, _ *changer) error {
		stores := c.GetNodes(1, RoleStore)
		for range 3 {
			c.StartAll()
			c.RunFor(time.Second)
			for _, store := range stores {
				store.Process.SetWorkDelay(simloop.Interval{Max: 50 * time.Millisecond})
			}
			c.RunFor(c.Draw(simloop.Interval{Max: 300 * time.Millisecond}))
			isAnswered := false
			c.Filter = func(packet *simloop.Packet) bool {
				isAnswered = isAnswered || packet.Message.GetWriteReply() != nil
				return true
			}
			if !c.RunUntil(func() bool { return isAnswered }, time.Minute) {
				return errors.New("no write was answered within a minute")
			}
			c.Filter = nil
			for _, store := range stores {
				store.CutPower()
			}
		}
		return nil
	})
}

// One store forgets a write, while the second lags, the third stays away and witnesses restart.
func TestRandomFaultsWithAHiddenRollback(t *testing.T) {
	runOutageSeeds(t, Options{}, func(c *Cluster, clients *workload, _ *changer) error {
		random := c.Rand()
		stores, client, key := sample(random, c.GetNodes(1, RoleStore), 3), c.NewPinnedClient(c.GetNodes(1, RoleCache)[0]), clients.keys[0]
		c.Filter = func(packet *simloop.Packet) bool { return !isPublishedPosition(packet.Message) }
		stores[0].Kill()
		err := client.PutAndWait(key)
		image := stores[1].SaveDisk()
		err = errors.Join(err, client.PutAndWait(key))
		stores[1].RestoreDisk(image)
		stores[2].Kill()
		for _, node := range append(sample(random, c.GetNodes(1, RoleWitness), random.IntN(routing.WitnessCount+1)), stores[:2]...) {
			pick(random, node.Kill, node.CutPower)()
			node.Start()
		}
		c.RunFor(10 * time.Second)
		return err
	})
}

// A cache and two witnesses are cut off together with stopped clocks, often for longer than their leases.
func TestRandomFaultsWithStoppedClocks(t *testing.T) {
	var options Options
	options.Controller.LeaseDuration = time.Second
	runOutageSeeds(t, options, func(c *Cluster, _ *workload, _ *changer) error {
		random := c.Rand()
		c.RunFor(c.Draw(simloop.Interval{Max: 2 * time.Second}))
		group := append(sample(random, c.GetNodes(1, RoleWitness), routing.WitnessQuorum), pick(random, c.GetNodes(1, RoleCache)...))
		for _, inside := range group {
			for _, other := range c.Nodes {
				c.SetPartition(inside.Address, other.Address, !slices.Contains(group, other))
				c.SetPartition(other.Address, inside.Address, !slices.Contains(group, other))
			}
			inside.Suspend()
		}
		c.RunFor(c.Draw(simloop.Interval{Max: 10 * time.Second}))
		for _, node := range group {
			node.Process.Wake()
		}
		c.RunFor(2 * time.Second)
		c.Heal()
		for _, node := range group {
			node.Process.SynchronizeWallClock()
		}
		return nil
	})
}

// Zones and machines of a cell of six fail in turn, and one store's disk is rolled back while only its position
// holders can reveal that. In the end one zone stays down until the clients have made progress, unless a disk was rolled back.
func TestRandomFaultsThatOverlap(t *testing.T) {
	runOutageSeeds(t, Options{StoreCount: 6, WitnessCount: 6, ZoneCount: 3, CacheCount: 3}, func(c *Cluster, clients *workload, changes *changer) error {
		changes.changes = []func(*changer, *wire.Route){(*changer).split, (*changer).merge} // Its moves disregard zones.
		random, stores := c.Rand(), c.GetNodes(1, RoleStore)
		c.Filter = func(packet *simloop.Packet) bool {
			if batch := packet.Message.GetStoreBatch(); batch != nil {
				batch.DurablePosition = nil
			}
			if request := packet.Message.GetEvidenceRequest(); request != nil {
				request.DurablePosition = nil
			}
			return true
		}
		pickGroup := func() []*Node {
			store := pick(random, stores...)
			zone := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Zone != store.Zone || n.Role == RoleCache })
			return pick(random, zone, zone, []*Node{store, c.GetNodes(1, RoleWitness)[slices.Index(stores, store)]})
		}
		restored, rollbackStep := pick(random, stores...), random.IntN(8)
		const stepCount = 5
		for step := range stepCount {
			down, image := pickGroup(), restored.SaveDisk()
			c.RunFor(c.Draw(simloop.Interval{Max: pick(random, 5*time.Millisecond, 100*time.Millisecond, 2*time.Second)}))
			if step == rollbackStep {
				restored.RestoreDisk(image)
			}
			for _, node := range pick(random, nil, nil, c.Nodes, pickGroup()) {
				node.CutPower()
			}
			c.Heal()
			c.StartAll()
			fail := pick(random, (*Node).CutPower, (*Node).Kill, func(n *Node) { c.SetIsolated(n, true) })
			for _, node := range down {
				fail(node)
			}
			c.RunFor(c.Draw(simloop.Interval{Max: pick(random, time.Second, 7*time.Second)}))
		}
		changes.isStopped = true
		defer c.Heal()
		if rollbackStep < stepCount {
			return nil
		}
		return clients.stopAndCheckProgress()
	})
}
