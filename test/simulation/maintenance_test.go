package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// maintenanceRun mixes faults of any extent with maintenances, in one cell.
type maintenanceRun struct {
	*lastingRun
	// served are the probes that have succeeded since the last fault. No maintenance may stop them.
	served []probe
	// stopped are the admitted maintenances, whose nodes are down.
	stopped   []*zephyrv1.MaintenanceRequest
	hasFaults bool
	// cutLinks has the IDs of two stores for each fault of a link.
	cutLinks [][2]uint32
}

// The controller must know which ranges serve after any fault, and admit only a maintenance that stops none of them.
func TestRandomFaultsBesideMaintenances(t *testing.T) {
	runSeeds(t, max(1, *seedCount/8), func(seed uint64, log LogOptions) (Result, error) {
		options := chooseLastingOptions(rand.New(rand.NewPCG(seed, 0)), 1)
		options.Log = log
		return runLastingSeed(seed, options, func(base *lastingRun) error {
			r := &maintenanceRun{lastingRun: base}
			r.changes.isStopped = true
			if err := r.changes.cancelDrains(); err != nil {
				return err
			}
			r.served = r.listProbes()
			steps := []func() error{r.startMaintenances, r.startMaintenances, r.replaceMaintenance}
			if isChosen(r.Rand(), 80) {
				steps = append(steps, r.injectFault, r.injectFault)
			}
			for range 6 {
				if err := pick(r.Rand(), steps...)(); err != nil {
					return err
				}
			}
			for _, domain := range r.stopped {
				r.endMaintenance(domain)
			}
			return nil
		})
	})
}

// injectFault fails a store or a witness, or cuts links between stores. It spares the last running cache.
func (r *maintenanceRun) injectFault() (err error) {
	r.hasFaults = true
	stores := sample(r.Rand(), r.GetNodes(1, RoleStore), 3)
	switch node := pick(r.Rand(), stores[0], stores[0], pick(r.Rand(), r.GetNodes(1, RoleWitness)...)); {
	case isChosen(r.Rand(), 50):
		for _, other := range stores[1 : 2+r.Rand().IntN(2)] {
			r.cutLinks = append(r.cutLinks, [2]uint32{stores[0].GetID(), other.GetID()})
			isTwoWay := isChosen(r.Rand(), 70)
			r.logger.Info("fault: cut a link", "from", stores[0].Name, "to", other.Name, "is_two_way", isTwoWay)
			if r.SetPartition(stores[0].Address, other.Address, true); isTwoWay {
				r.SetPartition(other.Address, stores[0].Address, true)
			}
		}
	case slices.ContainsFunc(r.GetNodes(1, RoleCache), func(cache *Node) bool {
		return cache.IsRunning() && !r.isFaulty[cache.getOwner()] && cache.host != node
	}):
		r.failNodes([]*Node{node})
	}
	r.prober.runProbes(r.served, time.Second)                                      // An idle store does not notice a stalled disk.
	r.RunFor(r.Draw(simloop.Interval{Min: 4 * time.Second, Max: 8 * time.Second})) // The controller tolerates a silence of 3 s.
	r.served, err = r.prober.compareAssessments([]uint32{1}, r.getTimeout(), r.mayLackConnectedLeader)
	return err
}

// mayLackConnectedLeader reports whether three links are cut, one of them between two voters of the range of p. That the
// only voter with enough links may then fail to take over is a known issue.
func (r *maintenanceRun) mayLackConnectedLeader(p probe) bool {
	d := r.findAppliedDescriptor(p)
	return len(r.cutLinks) >= 3 && slices.ContainsFunc(r.cutLinks, func(link [2]uint32) bool {
		return routing.IsVoter(routing.FindReplicaOnStore(d, link[0])) && routing.IsVoter(routing.FindReplicaOnStore(d, link[1]))
	})
}

// startMaintenances asks for up to three at once, and stops the nodes of each as soon as it has no obstacle.
func (r *maintenanceRun) startMaintenances() error {
	mustAdmit, deadline := !r.hasFaults && len(r.stopped) == 0, r.Now()+2*time.Second
	if mustAdmit {
		deadline = r.Now() + r.getTimeout()
	}
	var domains []*zephyrv1.MaintenanceRequest
	var lastReply *wire.Message
	pendingCount, previousCount := 0, len(r.stopped)
	var request func(domain *zephyrv1.MaintenanceRequest)
	request = func(domain *zephyrv1.MaintenanceRequest) {
		r.Operator.SetMaintenance(1, domain, func(reply *wire.Message) {
			lastReply = reply.CloneVT()
			r.logger.Info("maintenance", "request", domain, "reply", reply)
			switch response := reply.GetControlResponse().GetMaintenance(); {
			case response.GetIsActive() && response.Obstacle == "":
				deadline = min(deadline, r.Now()+time.Second)
				r.stopDomain(domain)
			case r.Now() < deadline:
				r.After(retryDelay, func() { request(domain) })
				return
			default:
				r.endMaintenance(domain)
			}
			pendingCount--
		})
	}
	for range 1 + r.Rand().IntN(3) {
		domain := r.pickDomain(1)
		domain.DurationSeconds = 3600
		if !slices.ContainsFunc(slices.Concat(domains, r.stopped), domain.EqualVT) {
			domains = append(domains, domain)
			pendingCount++
			request(domain)
		}
	}
	r.RunUntil(func() bool { return pendingCount == 0 }, recoveryTimeout)
	if len(r.stopped) == previousCount {
		if mustAdmit {
			return fmt.Errorf("at %v, a cell without faults has admitted none of %v: %v", r.Now(), domains, lastReply)
		}
		return nil
	}
	r.RunFor(r.Draw(simloop.Interval{Max: pick(r.Rand(), time.Second, 8*time.Second)}))
	if err := r.prober.requireProbes(r.served, r.getTimeout(), r.mayLackConnectedLeader); err != nil {
		return fmt.Errorf("with the admitted maintenances %v: %w", r.stopped, err)
	}
	return nil
}

func (r *maintenanceRun) stopDomain(domain *zephyrv1.MaintenanceRequest) {
	r.stopped = append(r.stopped, domain)
	stop := pick(r.Rand(), (*Node).Kill, (*Node).CutPower)
	for _, node := range r.listDomainNodes(1, domain) {
		stop(node)
	}
}

// replaceMaintenance starts the nodes of the oldest maintenance, and asks for the next at once.
func (r *maintenanceRun) replaceMaintenance() error {
	if len(r.stopped) > 0 {
		domain := r.stopped[0]
		r.stopped = r.stopped[1:]
		for _, node := range r.listDomainNodes(1, domain) {
			if !slices.ContainsFunc(r.stopped, func(other *zephyrv1.MaintenanceRequest) bool {
				return slices.Contains(r.listDomainNodes(1, other), node)
			}) {
				node.Start()
			}
		}
		r.endMaintenance(domain)
	}
	return r.startMaintenances()
}

// endMaintenance repeats its request until a controller answers.
func (r *maintenanceRun) endMaintenance(domain *zephyrv1.MaintenanceRequest) {
	r.Operator.SetMaintenance(1, &zephyrv1.MaintenanceRequest{Machine: domain.Machine, Zone: domain.Zone}, func(reply *wire.Message) {
		if reply.GetError() != nil && !slices.ContainsFunc(r.stopped, func(other *zephyrv1.MaintenanceRequest) bool { return other != domain && other.EqualVT(domain) }) {
			r.After(retryDelay, func() { r.endMaintenance(domain) })
		}
	})
}
