package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const maxLoopCount = 8

// series measures the operations of one interface on objects of one size.
type series struct {
	options
	cluster       *localcluster.Cluster
	interfaceName string
	metadataBytes int

	loops   []*transport.Loop
	callers []*caller
}

func (s *series) measureOperations(ctx context.Context, output io.Writer) error {
	defer s.closeClients()
	if err := s.preloadKeys(ctx); err != nil {
		return err
	}
	if _, err := runPhase(ctx, s.callers, (*caller).getKey, limitDuration(s.duration/3)); err != nil {
		return fmt.Errorf("warm up: %w", err)
	}
	phases := []struct {
		name string
		send func(*caller)
	}{{"get", (*caller).getKey}, {"batch", (*caller).getBatch}, {"list", (*caller).listKeys}, {"put", (*caller).putKey}, {"delete", (*caller).deleteKey}}
	if s.isGetOnly {
		phases = phases[:2]
	}
	for _, phase := range phases {
		callers, shouldContinue, operationsPerCall := s.callers, limitDuration(s.duration), 1
		switch phase.name {
		case "batch":
			if _, hasBatch := callers[0].client.(target.BatchGetter); !hasBatch {
				continue
			}
			callers, operationsPerCall = callers[:min(len(callers), s.listCallerCount)], batchKeyCount
		case "list":
			callers = callers[:min(len(callers), s.listCallerCount)]
		case "delete":
			shouldContinue = func(c *caller) bool { return c.keyCount > 0 }
		}
		startedAt, serverCPU, callerCPU := time.Now(), s.cluster.GetCPUTime(), cpuset.GetOwnCPUTime()
		counts, err := runPhase(ctx, callers, phase.send, shouldContinue)
		if err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		serverCPU, callerCPU = s.cluster.GetCPUTime()-serverCPU, cpuset.GetOwnCPUTime()-callerCPU
		okCount, retryCount := float64(counts.okCount*operationsPerCall), float64(counts.retryCount*operationsPerCall)
		fmt.Fprintf(output, "%-9s  %5d  %-9s  %10.0f  %9.1f  %9.1f  %9.1f\n", s.interfaceName, s.metadataBytes, phase.name,
			okCount/time.Since(startedAt).Seconds(), 1e6*serverCPU.Seconds()/okCount, 1e6*callerCPU.Seconds()/okCount,
			100*retryCount/(okCount+retryCount))
	}
	return nil
}

func (s *series) preloadKeys(ctx context.Context) error {
	if err := s.createCallers(ctx); err != nil {
		return err
	}
	if _, err := runPhase(ctx, s.callers, (*caller).putKey, func(c *caller) bool { return c.keyCount < preloadedKeyCount }); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return nil
}

// createCallers gives each of the first clientCount callers a client, which the others share.
func (s *series) createCallers(ctx context.Context) error {
	system, err := target.Interfaces[s.interfaceName](ctx, s.cluster.Endpoints(), s.cluster.CertificateDirectory())
	if err != nil {
		return err
	}
	for range min(maxLoopCount, s.clientCount) {
		loop, err := system.NewLoop()
		if err != nil {
			return err
		}
		s.loops = append(s.loops, loop)
	}
	objects := newDataset(fmt.Sprintf("%s-%d", s.interfaceName, s.metadataBytes), s.callerCount, s.metadataBytes)
	for index := range s.callerCount {
		clientIndex := index % s.clientCount
		c := &caller{dataset: objects, index: index, loop: s.loops[clientIndex%len(s.loops)]}
		if index != clientIndex {
			c.client = s.callers[clientIndex].client
		} else if c.loop.Run(func() { c.client, err = system.NewClient(ctx, c.loop) }); err != nil {
			return err
		}
		s.callers = append(s.callers, c)
	}
	return nil
}

func (s *series) closeClients() {
	for _, c := range s.callers[:min(len(s.callers), s.clientCount)] {
		c.loop.Run(c.client.Close)
	}
	for _, loop := range s.loops {
		loop.Close()
	}
}

// runPhase makes every caller repeat send while shouldContinue holds, and at least once.
func runPhase(ctx context.Context, callers []*caller, send func(*caller), shouldContinue func(*caller) bool) (total counts, err error) {
	current := &phase{send: send, shouldContinue: shouldContinue, results: make(chan error, len(callers))}
	for _, c := range callers {
		c.phase, c.counts = current, counts{}
		c.loop.Post(func() { send(c) })
	}
	for range callers {
		select {
		case result := <-current.results:
			err = cmp.Or(err, result)
		case <-ctx.Done():
			return total, ctx.Err()
		}
	}
	for _, c := range callers {
		total.okCount += c.okCount
		total.retryCount += c.retryCount
	}
	return total, err
}

func limitDuration(duration time.Duration) (shouldContinue func(*caller) bool) {
	deadline := time.Now().Add(duration)
	return func(c *caller) bool { return c.loop.WallTime().Before(deadline) }
}
