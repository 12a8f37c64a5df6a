package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

const (
	metadataName = "m"
	label        = "replicate"
	clientCount  = 8
)

// fixture is a new cluster with Go clients.
type fixture struct {
	options
	cluster *localcluster.Cluster
	clients []*client.Client
}

func runWithFixture(ctx context.Context, o options, measure func(*fixture) error) (err error) {
	directory, err := os.MkdirTemp("", "zephyr-changes-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	f := &fixture{options: o}
	if f.cluster, err = localcluster.Start(ctx, localcluster.Options{Binary: o.binaryPath, Directory: directory, TLS: true, ServerCPUs: o.cpus}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.cluster.Stop()) }()
	if err := cpuset.Exclude(o.cpus); err != nil {
		return err
	}
	for range clientCount {
		c, err := client.Dial(ctx, client.Config{Endpoints: f.cluster.Endpoints(), CertificateDirectory: f.cluster.CertificateDirectory()})
		if err != nil {
			return err
		}
		defer c.Close()
		f.clients = append(f.clients, c)
	}
	return measure(f)
}

// usage is what an interval has cost.
type usage struct{ elapsed, serverCPU, callerCPU time.Duration }

func (f *fixture) measureUsage(run func() error) (usage, error) {
	startedAt, serverCPU, callerCPU := time.Now(), f.cluster.GetCPUTime(), getOwnCPUTime()
	err := run()
	return usage{time.Since(startedAt), f.cluster.GetCPUTime() - serverCPU, getOwnCPUTime() - callerCPU}, err
}

// waitUntilIdle returns the CPU of the flushes and merges that a load has left behind. It waits for up to 3 s.
func (f *fixture) waitUntilIdle() time.Duration {
	const interval, maxIntervalCount = 100 * time.Millisecond, 30
	first := f.cluster.GetCPUTime()
	last := first
	for range maxIntervalCount {
		time.Sleep(interval)
		previous := last
		if last = f.cluster.GetCPUTime(); last-previous < interval/4 {
			break
		}
	}
	return last - first
}

func getOwnCPUTime() time.Duration {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // It fails only for invalid arguments.
	return time.Duration(own.Utime.Nano() + own.Stime.Nano())
}

func formatKey(index int) string { return fmt.Sprintf("videos/2027/%012d/segment.mp4", index) }

// newMetadataSource returns a function that generates user metadata of byteCount bytes. It is safe for concurrent use. The
// values are random hexadecimal digits, so that neither the objects of a page nor those of a change compress to nothing.
func newMetadataSource(byteCount int) func() map[string]string {
	random := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // It never fails.
	text, valueBytes := hex.EncodeToString(random), byteCount-len(metadataName)
	return func() map[string]string {
		start := rand.IntN(len(text) - valueBytes)
		return map[string]string{metadataName: text[start : start+valueBytes]}
	}
}
