package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	memberCount   = 3
	dialTimeout   = 30 * time.Second
	probeInterval = 100 * time.Millisecond
)

// tuningFlags keep etcd's durability, and remove the limits that would stop or slow a long run.
var tuningFlags = []string{
	"--quota-backend-bytes=68719476736",
	"--snapshot-count=1000000",
	"--auto-compaction-mode=periodic", "--auto-compaction-retention=5m",
	"--log-level=error",
}

// getEnvironment trades memory for fewer garbage collections, and divides the CPUs among the
// members, whose schedulers would otherwise each spin on all of them.
func getEnvironment(cpus []int) []string {
	threadCount := max(1, cmp.Or(len(cpus), runtime.NumCPU())/memberCount)
	return append(os.Environ(), "GOGC=400", "GOMAXPROCS="+strconv.Itoa(threadCount))
}

// cluster is the members of an etcd cluster in a temporary directory.
type cluster struct {
	directory       string
	processes       *localcluster.ProcessGroup
	credentials     *certs.Credentials
	clientAddresses [memberCount]string
	dialCount       atomic.Uint64
}

// start starts the members. The caller must call stop, also after an error.
func (c *cluster) start(binaryPath string, extraFlags []string, cpus []int) (err error) {
	if c.directory, err = os.MkdirTemp("", "etcd-bench-"); err != nil {
		return err
	}
	if err := errors.Join(certs.CreateAuthority(c.directory), certs.Issue(c.directory, certs.RoleNode), certs.Issue(c.directory, certs.RoleClient)); err != nil {
		return err
	}
	if c.credentials, err = certs.Load(c.directory, certs.RoleClient); err != nil {
		return err
	}
	if c.processes, err = localcluster.NewProcessGroup(c.directory, cpus); err != nil {
		return err
	}
	var peers []string
	for index := range memberCount {
		peerAddress, err := c.processes.AllocateAddress()
		if err != nil {
			return err
		}
		peers = append(peers, fmt.Sprintf("member-%d=https://%s", index, peerAddress))
		if c.clientAddresses[index], err = c.processes.AllocateAddress(); err != nil {
			return err
		}
	}
	for index, peer := range peers {
		name, peerURL, _ := strings.Cut(peer, "=")
		clientURL := "https://" + c.clientAddresses[index]
		command := []string{
			binaryPath, "--name=" + name, "--data-dir=" + filepath.Join(c.directory, name),
			"--initial-cluster=" + strings.Join(peers, ","),
			"--listen-peer-urls=" + peerURL, "--initial-advertise-peer-urls=" + peerURL,
			"--listen-client-urls=" + clientURL, "--advertise-client-urls=" + clientURL,
		}
		// With HTTP on a port of its own, gRPC uses its own server and not the slower net/http.
		httpAddress, err := c.processes.AllocateAddress()
		if err != nil {
			return err
		}
		command = append(command, "--listen-client-http-urls=https://"+httpAddress)
		command = slices.Concat(command, c.getTLSFlags("--"), c.getTLSFlags("--peer-"), tuningFlags, extraFlags)
		if err := c.processes.Start(name, command, getEnvironment(cpus)); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) getTLSFlags(prefix string) []string {
	return []string{
		prefix + "client-cert-auth",
		prefix + "trusted-ca-file=" + filepath.Join(c.directory, "ca.crt"),
		prefix + "cert-file=" + filepath.Join(c.directory, certs.RoleNode+".crt"),
		prefix + "key-file=" + filepath.Join(c.directory, certs.RoleNode+".key"),
	}
}

// dial returns a client with one connection, to each member in turn, once that member answers.
func (c *cluster) dial(ctx context.Context) (target.BlockingClient, error) {
	address := c.clientAddresses[c.dialCount.Add(1)%memberCount]
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(c.credentials.ClientConfig())))
	if err != nil {
		return nil, err
	}
	client := kvClient{kv: etcdserverpb.NewKVClient(connection), connection: connection}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for {
		_, err := client.kv.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("probe")})
		if err == nil {
			return client, nil
		}
		if cause := errors.Join(ctx.Err(), c.processes.GetExitError()); cause != nil {
			client.Close()
			return nil, fmt.Errorf("connect to %s: %w", address, errors.Join(cause, err))
		}
		time.Sleep(probeInterval)
		connection.ResetConnectBackoff()
	}
}

func (c *cluster) stop() (err error) {
	if c.processes != nil {
		err = c.processes.Stop()
	}
	return errors.Join(err, os.RemoveAll(c.directory))
}
