package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/server/node"
)

const signalHelp = `

SIGTERM or SIGINT hands off the node's work and stops it; a second signal skips
the hand-off. SIGHUP reloads the certificates, as does a change of their files.`

// certificatePollInterval is how often a node looks for renewed certificates. In a container, nothing sends SIGHUP.
const certificatePollInterval = 10 * time.Second

func newStoreCommand() *cobra.Command {
	command, config := newNodeCommand(wire.NodeRole_NODE_ROLE_STORE, 7410)
	command.Short = "Run a store, which holds range replicas on disk"
	command.Long = `Run a store, which holds range replicas on disk.

The first stores of a cell wait for "zephyr init". Later ones register through
--join. With --cache-listen and --cache-http-listen, the process also runs a
cache, which reads the store's replicas directly. That is the recommended layout.` + signalHelp
	flags := command.Flags()
	flags.Var((*byteSize)(&config.Store.MaxRangeBytes), "max-range-size", "size on disk at which a range splits (default 16GiB)")
	flags.BoolVar(&config.Store.DisableLoadSplits, "no-load-splits", false, "split ranges only by size and by command")
	flags.DurationVar(&config.Store.DeadTimeout, "dead-timeout", 0,
		"silence after which a store's replicas are rebuilt; half of it for a witness (default 30s)")
	flags.DurationVar(&config.Store.MergeDelay, "merge-delay", 0,
		"how long nearly empty neighbours are cold before they merge; 10 times as long for others (default 30s)")
	flags.Var((*positiveCount)(&config.Store.MergeMaxRate), "merge-max-rate", "most operations per second of a cold range (default 20)")
	flags.DurationVar(&config.Store.SplitPinDuration, "split-pin", 0, "how long a split by command is exempt from merges (default 1h)")
	flags.DurationVar(&config.Store.WitnessLease, "witness-lease", 0,
		"length of a witness's lease, the same on all stores; for tests (default 10s)")

	cache := &config.ColocatedCache
	flags.StringVar(&cache.ListenAddress, "cache-listen", "", "also run a cache, with the native protocol on `HOST:PORT`")
	flags.StringVar(&cache.HTTPListenAddress, "cache-http-listen", "", "`HOST:PORT` of the cache's HTTP server")
	flags.StringVar(&cache.AdvertisedAddress, "cache-advertise", "",
		"`HOST:PORT` at which others reach --cache-listen (default: like --advertise for --listen)")
	flags.StringVar(&cache.Name, "cache-name", "", "the cache's name in status and logs (default: cache@ADDRESS)")
	flags.Var((*byteSize)(&cache.MemoryBytes), "cache-memory", "the cache's part of --memory (default: three eighths)")
	addCacheFlags(flags, "cache-", &config.Cache, "pinned to half of the usable CPUs")
	return command
}

func newWitnessCommand() *cobra.Command {
	command, config := newNodeCommand(wire.NodeRole_NODE_ROLE_WITNESS, 7420)
	command.Short = "Run a witness, which tells caches whether an entry is fresh"
	command.Long = command.Short + ".\n\nIts data directory holds its ID, and how far each store has fsynced.\nWithout it, the witness cannot reveal a rollback of all stores." + signalHelp
	command.Flags().Var((*positiveCount)(&config.Witness.MaxSlotsPerRange), "slots-per-range",
		"limit on the table of one range; fewer slots cost cache hits (default: only --memory)")
	return command
}

func newCacheCommand() *cobra.Command {
	command, config := newNodeCommand(wire.NodeRole_NODE_ROLE_CACHE, 7400)
	command.Short = "Run a cache, which serves clients"
	command.Long = command.Short + "." + signalHelp
	addCacheFlags(command.Flags(), "", &config.Cache, "one per usable CPU, up to half of the machine's and one per 32 MiB of --memory")
	return command
}

func newProxyCommand() *cobra.Command {
	command, config := newNodeCommand(wire.NodeRole_NODE_ROLE_PROXY, 7430)
	command.Short = "Run a proxy, which shares one client among the processes of a machine"
	command.Long = command.Short + `.

gRPC and JSON callers use --http-listen as they would a cache. Go clients set
Config.Proxy to --listen, and use the caches directly while the proxy is down.
The proxy holds no state. It opens its ports once an endpoint has answered.` + signalHelp
	flags := command.Flags()
	flags.StringSliceVar(&config.Proxy.Endpoints, "endpoints", nil, "HTTP `HOST:PORT,...` of some caches (required)")
	flags.Var((*positiveCount)(&config.Proxy.ThreadCount), "threads", "number of event loops, which divide the callers and the cells (default: one per 2 usable CPUs, up to 4)")
	flags.Lookup("cluster-id").Usage = "use only the cluster with this `ID` (default: that of most --endpoints)"
	flags.Lookup("certs-dir").Usage = "use mutual TLS with ca.crt, proxy.crt and proxy.key in `DIR`"
	flags.Lookup("memory").Usage = "limit on the memory of the process (default: 1GiB, or half of the machine's or cgroup's)"
	return command
}

// addCacheFlags adds the settings of a cache, whose names start with prefix.
func addCacheFlags(flags *pflag.FlagSet, prefix string, config *node.CacheConfig, defaultThreads string) {
	flags.Var((*positiveCount)(&config.ThreadCount), prefix+"threads", "number of the cache's event loops (default: "+defaultThreads+")")
	flags.BoolVar(&config.DisableDatagrams, prefix+"no-datagrams", false, "use only TCP, which costs more CPU")
	flags.Int64Var(&config.MaxEntries, prefix+"max-entries", 0, "limit on cached entries; -1 turns caching off (default: only --"+prefix+"memory)")
	flags.Var((*positiveCount)(&config.MaxInFlightCost), prefix+"max-in-flight",
		"requests that each thread of the cache runs at once while others queue, in units of one Get (default 32768)")
}

// newNodeCommand returns a command with the flags that all roles share. The native port defaults
// to the one after httpPort.
func newNodeCommand(role wire.NodeRole, httpPort int) (*cobra.Command, *node.Config) {
	config := &node.Config{Role: role, Cell: 1}
	command := &cobra.Command{Use: member.FormatRole(role), Args: cobra.NoArgs}
	flags := command.Flags()
	flags.SortFlags = false
	if role == wire.NodeRole_NODE_ROLE_STORE || role == wire.NodeRole_NODE_ROLE_WITNESS {
		flags.StringVar(&config.DataDirectory, "data-dir", "", "data `DIR` (required)")
	}
	isMember := role != wire.NodeRole_NODE_ROLE_PROXY
	if isMember {
		flags.StringSliceVar(&config.JoinAddresses, "join", nil, "native `HOST:PORT,...` of any stores of the cluster")
	}
	flags.Func("cluster-id", "join only the cluster with this `ID` (default: that of most --join addresses)", func(text string) (err error) {
		config.ClusterID, err = event.ParseClusterID(text)
		return err
	})
	flags.StringVar(&config.ListenAddress, "listen", fmt.Sprintf("127.0.0.1:%d", httpPort+1), "`HOST:PORT` of the native protocol")
	flags.StringVar(&config.AdvertisedAddress, "advertise", "", "`HOST:PORT` at which others reach --listen (default: --listen)")
	flags.StringVar(&config.HTTPListenAddress, "http-listen", fmt.Sprintf("127.0.0.1:%d", httpPort), "`HOST:PORT` of the HTTP server")
	flags.StringVar(&config.CertificateDirectory, "certs-dir", "", "use mutual TLS with ca.crt, node.crt and node.key in `DIR`")
	flags.BoolVar(&config.IsInsecure, "insecure", false, "allow plaintext on addresses other than loopback")
	flags.StringVar(&config.Name, "name", "", "name in status and logs (default: ROLE@ADDRESS)")
	if isMember {
		flags.Uint32Var(&config.Cell, "cell", config.Cell, "number of the node's cell")
		flags.StringVar(&config.Zone, "zone", "", "failure zone; in a cell of three or more, none gets a majority of a range")
		flags.StringVar(&config.Machine, "machine", "", "machine; a range is spread over machines (default: the host name)")
	}
	flags.Var((*byteSize)(&config.MemoryBytes), "memory", "limit on the memory of the process (default: half of the machine's or cgroup's)")
	flags.BoolVar(&config.EnableFaultInjection, "enable-fault-injection", false, "let an admin partition this node, for tests")
	var logLevel slog.Level
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "`LEVEL`: debug, info, warn or error")
	logFormat := flags.String("log-format", "text", "`FORMAT`: text or json")

	command.RunE = func(command *cobra.Command, _ []string) error {
		switch options := (&slog.HandlerOptions{Level: logLevel}); *logFormat {
		case "text":
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), options))
		case "json":
			config.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
		default:
			return newUsageError("--log-format is %q, expected text or json", *logFormat)
		}
		if err := config.Validate(); err != nil {
			return usageError{err}
		}
		return runNode(command.Context(), *config)
	}
	return command, config
}

// runNode serves until ctx ends, which the first SIGINT or SIGTERM causes.
func runNode(ctx context.Context, config node.Config) error {
	reloadSignals, stopSignals := make(chan os.Signal, 1), make(chan os.Signal, 2)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	signal.Notify(stopSignals, syscall.SIGINT, syscall.SIGTERM)
	drainContext, skipDrain := context.WithCancel(context.WithoutCancel(ctx))
	defer skipDrain()
	go func() {
		<-stopSignals
		<-stopSignals
		skipDrain()
	}()

	var running *node.Process
	started := make(chan error, 1)
	go func() {
		var err error
		running, err = node.Start(config)
		started <- err
	}()
	select {
	case err := <-started:
		if err != nil {
			return err
		}
	case <-ctx.Done():
		return nil // a store may be waiting for disk space, and has nothing to hand off yet
	}
	for polls := time.Tick(certificatePollInterval); ; {
		select {
		case <-reloadSignals:
			running.ReloadCertificates()
		case <-polls:
			running.ReloadChangedCertificates()
		case err := <-running.FatalErrors():
			return err
		case <-ctx.Done():
			return running.Shutdown(drainContext)
		}
	}
}
