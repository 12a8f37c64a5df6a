package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/internal/base/goheap"
	"github.com/zephyrline/zephyr/internal/control/member"
)

const (
	// drainTimeout bounds the hand-off of work at shutdown, and closeTimeout the closing of files.
	drainTimeout = 10 * time.Second
	closeTimeout = 10 * time.Second
)

// Process runs one node, or a store and a cache. Each has its own ports, loops and metrics, and they share the
// heap and the workers' threads.
type Process struct {
	memoryLimiter memoryLimiter
	// fatalErrors has space for the first error that a node cannot survive.
	fatalErrors chan error
	// A node may use those before it.
	nodes []*node
}

// Start opens the ports and the data directory, and starts to serve. The nodes join their cluster in the
// background. Start also sets the process's garbage collection pacing and the priorities of its threads.
func Start(config Config) (*Process, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	p := &Process{fatalErrors: make(chan error, 1)}
	for _, nodeConfig := range config.listNodeConfigs() {
		p.nodes = append(p.nodes, newNode(p, nodeConfig))
	}
	p.configureHeap(config.MemoryBytes)
	// The ports come first, so that a failed start binds no new data directory to a bad address.
	err := p.runSteps((*node).loadCertificates, (*node).discoverCluster, (*node).openPorts, (*node).applyBudgets,
		(*node).startLoops, (*node).offerDatagrams)
	if err == nil {
		p.configureThreads()
		err = p.runSteps((*node).openService)
	}
	if err != nil {
		p.closeTransports()
		return nil, err
	}
	if config.hasColocatedCache() {
		host, guest := p.nodes[0], p.nodes[1]
		host.loops[0].Run(func() { host.service.(*storeService).attachCache(guest.service.(cacheService).Cache) })
	}
	for _, n := range p.nodes {
		n.serve()
	}
	return p, nil
}

// runSteps completes each step for all nodes before the next.
func (p *Process) runSteps(steps ...func(*node) error) error {
	for _, step := range steps {
		for _, n := range p.nodes {
			if err := step(n); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Process) configureHeap(memoryBytes int64) {
	if memoryBytes >= minHugeHeapMemoryBytes {
		goheap.UseHugePages(heapHeadroomFactor * int(getHeadroomBytes(memoryBytes)))
	}
	goheap.KeepHeadroom(getMaxGarbageBytes(memoryBytes))
	var runtimeBytes int64
	for _, n := range p.nodes {
		runtimeBytes += n.config.getRuntimeBytes()
	}
	p.memoryLimiter.start(runtimeBytes)
}

// FatalErrors delivers an error after which the process must exit.
func (p *Process) FatalErrors() <-chan error { return p.fatalErrors }

func (p *Process) reportFatal(err error) {
	select {
	case p.fatalErrors <- err:
	default:
	}
}

// Shutdown hands off the nodes' work and then closes them. The end of ctx cuts the hand-off short.
func (p *Process) Shutdown(ctx context.Context) error {
	for _, n := range p.nodes {
		if announcer, isMember := n.service.(stopAnnouncer); isMember {
			n.loops[0].Post(announcer.AnnounceStop)
		}
	}
	p.waitForLoadBalancers(ctx)
	drainContext, cancelDrain := context.WithTimeout(ctx, drainTimeout)
	defer cancelDrain()
	var drains sync.WaitGroup
	for _, n := range p.nodes {
		drains.Go(func() { n.drain(drainContext) })
	}
	drains.Wait()

	closeContext, cancelClose := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancelClose()
	for _, n := range slices.Backward(p.nodes) {
		if err := n.waitOnLoop(closeContext, n.service.Close); err != nil {
			return fmt.Errorf("the %s did not close within %v", member.FormatRole(n.config.Role), closeTimeout)
		}
	}
	p.closeTransports()
	for _, n := range p.nodes {
		n.logger.Info("stopped")
	}
	return nil
}

// getShutdownDelay returns 0 unless a load balancer polls /readyz of one of the nodes.
func (p *Process) getShutdownDelay() (delay time.Duration) {
	for _, n := range p.nodes {
		delay = max(delay, n.healthChecks.getShutdownDelay(time.Now()))
	}
	return delay
}

// waitForLoadBalancers fails /readyz, and lets all nodes serve until those who poll it have noticed, or ctx ends.
func (p *Process) waitForLoadBalancers(ctx context.Context) {
	for _, n := range p.nodes {
		n.isDraining.Store(true)
	}
	delay := p.getShutdownDelay()
	if delay > 0 {
		p.nodes[0].logger.Info("serving until the load balancers that poll /readyz have noticed the shutdown", "delay", delay)
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
}

func (p *Process) closeTransports() {
	for _, n := range slices.Backward(p.nodes) {
		n.closeTransport()
	}
}

// ReloadCertificates reads the certificates again, for new connections. If they are invalid, it
// logs the cause and keeps the old ones.
func (p *Process) ReloadCertificates() {
	for _, n := range p.nodes {
		n.reloadCertificates()
	}
}

// ReloadChangedCertificates is like ReloadCertificates, if the files have changed.
func (p *Process) ReloadChangedCertificates() {
	for _, n := range p.nodes {
		n.reloadChangedCertificates()
	}
}
