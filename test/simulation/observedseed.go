package simulation

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// Observer lets a test in another package watch a random run.
type Observer struct {
	// Configure may change the random options.
	Configure func(options *Options)
	// Start is called after the bootstrap. The faults then last for at least 2 s.
	Start func(c *Cluster)
	// InspectPacket sees each message that is sent from the bootstrap on.
	InspectPacket simloop.Filter
}

// RunObservedSeed is like [RunSeed], with imports in every second seed and the garbage queue in two of three.
func RunObservedSeed(seed uint64, observer Observer) error {
	options := chooseOptions(rand.New(rand.NewPCG(seed, 0)))
	options.Controller.Policy.MaxRangeBytes = options.Store.MaxRangeBytes
	if seed%5 == 0 {
		options.InitialVersion = clusterversion.Oldest
	}
	observer.Configure(&options)
	c := NewCluster(seed, options)
	defer c.Close()
	if seed%3 != 0 {
		c.History.enableGarbage(rand.New(rand.NewPCG(seed, 2)))
	}
	c.Filter = observer.InspectPacket
	if err := c.Bootstrap(); err != nil {
		return err
	}
	if seed%2 == 0 {
		c.NewImporter(minRandomUploadBytes)
	}
	observer.Start(c)
	c.After(0, func() { // The injector has replaced the filter by then.
		injectFault := c.Filter
		c.Filter = func(packet *simloop.Packet) bool { return observer.InspectPacket(packet) && injectFault(packet) }
	})
	err := runFaultsAndRecover(c, false)
	return errors.Join(c.History.Check(), err)
}

// CountLosses returns how often a store has been wiped, rolled back, destroyed or damaged.
func (c *Cluster) CountLosses() int { return c.losses.totalCount }

// MayLoseAnotherStore reports whether one more old disk would leave those of each range a minority.
func (c *Cluster) MayLoseAnotherStore() bool {
	return c.losses.checkLossBudget() && !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.Role == RoleStore && n.hasDamagedFile() })
}
