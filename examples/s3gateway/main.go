// Command s3gateway is an S3 front end that keeps its metadata in Zephyr and its object bytes in a
// directory. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/blobstore"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/gateway"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/lifecycle"
)

// The credentials come from the environment, because other users can read a process's arguments.
const (
	accessKeyVariable = "S3GATEWAY_ACCESS_KEY"
	secretKeyVariable = "S3GATEWAY_SECRET_KEY"
)

const usageExitCode = 2

// defaultRetention keeps the backups of a week restorable, and is below the threshold of the alert
// ZephyrGarbageUncollected.
const defaultRetention = 7 * 24 * time.Hour

type options struct {
	zephyr      client.Config
	gateway     gateway.Config
	directory   string
	maintenance catalog.Maintenance
	// isAdoption replaces serving with catalog.AdoptDirectory.
	isAdoption bool
	adoption   catalog.Adoption
}

func main() {
	options, err := parseOptions(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, "s3gateway:", err)
		os.Exit(usageExitCode)
	}
	if err := run(options); err != nil {
		fmt.Fprintln(os.Stderr, "s3gateway:", err)
		os.Exit(1)
	}
}

func parseOptions(arguments []string) (options, error) {
	flags := flag.NewFlagSet("s3gateway", flag.ExitOnError)
	var parsed options
	endpoints := flags.String("endpoint", "127.0.0.1:7400", "HTTP `HOST:PORT,...` of Zephyr caches")
	flags.StringVar(&parsed.zephyr.CertificateDirectory, "certs-dir", "", "connect to Zephyr with the client certificate in `DIR`")
	flags.StringVar(&parsed.directory, "dir", "", "`DIR` for object bytes, shared by all gateways of the cluster (required)")
	flags.StringVar(&parsed.gateway.Address, "listen", "127.0.0.1:9000", "`HOST:PORT` for S3 requests, in plain HTTP")
	flags.StringVar(&parsed.gateway.Region, "region", "us-east-1", "`REGION` that requests are signed for")
	flags.DurationVar(&parsed.maintenance.Retention, "retention", defaultRetention,
		"keep the bytes of replaced and deleted objects this long; an older backup of Zephyr may refer to deleted bytes")
	flags.DurationVar(&parsed.maintenance.LifecycleDay, "lifecycle-day", lifecycle.Day,
		"length of a day in lifecycle rules; a shorter one expires the objects of all buckets early, so set it only on a test cluster")
	flags.BoolVar(&parsed.isAdoption, "adopt", false,
		"after a finished zephyr restore, or for a copy that replaces a lost directory, bind --dir to the cluster and exit; "+
			"the previous cluster loses the directory")
	flags.BoolVar(&parsed.adoption.DeletesMissing, "delete-missing", false, "with --adopt, delete the restored objects and parts whose bytes are not in --dir")
	flags.BoolVar(&parsed.adoption.FreesUnreferenced, "free-unreferenced", false,
		"with --adopt after a complete restore, let the gateways delete the files that no record names once their --retention has passed")
	_ = flags.Parse(arguments) // It exits after an error.
	parsed.zephyr.Endpoints = strings.Split(*endpoints, ",")
	parsed.gateway.AccessKey, parsed.gateway.SecretKey = os.Getenv(accessKeyVariable), os.Getenv(secretKeyVariable)

	switch {
	case flags.NArg() > 0:
		return parsed, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case parsed.directory == "":
		return parsed, errors.New("--dir is required")
	case parsed.maintenance.Retention < 0:
		return parsed, fmt.Errorf("--retention is %v; it must not be negative", parsed.maintenance.Retention)
	case parsed.maintenance.LifecycleDay < time.Second || parsed.maintenance.LifecycleDay > lifecycle.Day:
		return parsed, fmt.Errorf("--lifecycle-day is %v, expected 1s to 24h", parsed.maintenance.LifecycleDay)
	case parsed.adoption != catalog.Adoption{} && !parsed.isAdoption:
		return parsed, errors.New("--delete-missing and --free-unreferenced require --adopt")
	case !parsed.isAdoption && (parsed.gateway.AccessKey == "" || parsed.gateway.SecretKey == ""):
		return parsed, fmt.Errorf("set %s and %s to the credentials that S3 clients must use", accessKeyVariable, secretKeyVariable)
	}
	return parsed, nil
}

func run(options options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	zephyr, err := client.Dial(ctx, options.zephyr)
	if err != nil {
		return err
	}
	defer zephyr.Close()
	go reloadCertificates(zephyr, reloadSignals)
	if options.isAdoption {
		return adoptDirectory(ctx, zephyr, options)
	}
	objects, err := catalog.Open(ctx, zephyr, options.directory)
	if errors.Is(err, catalog.ErrEarlierFormat) {
		slog.Info("upgrading the records of an earlier release")
		if err = catalog.Upgrade(ctx, zephyr, options.directory, catalog.SettleDelay); err != nil {
			return fmt.Errorf("%w; stop all other gateways, and start this one again to continue the upgrade", err)
		}
		objects, err = catalog.Open(ctx, zephyr, options.directory)
	}
	if err == nil {
		defer objects.Close()
		err = ignoreLackOfSpace(objects.ClaimDirectory(ctx))
	}
	if errors.Is(err, blobstore.ErrRestoredCluster) {
		return fmt.Errorf("%w; run s3gateway --adopt once, on a copy of the directory if the other cluster is still needed", err)
	}
	if errors.Is(err, catalog.ErrStaleDirectory) {
		return fmt.Errorf("%w; check the path and the mount of %s, or if the current directory is lost, run s3gateway --adopt", err, options.directory)
	}
	if errors.Is(err, catalog.ErrIncompleteDirectory) {
		return fmt.Errorf("%w; use the original directory or copy it to %s again; "+
			"if the original has the same damage, run s3gateway --adopt, and add --delete-missing only if that reports bytes that are lost for good",
			err, options.directory)
	}
	if err != nil {
		return err
	}
	var maintenance sync.WaitGroup
	maintenance.Go(func() { objects.RunMaintenance(ctx, options.maintenance) })
	options.gateway.OnListen = func(address net.Addr) { fmt.Printf("ready: http://%s\n", address) }
	err = gateway.Serve(ctx, objects, options.gateway)
	stop()
	maintenance.Wait()
	return err
}

// ignoreLackOfSpace takes the error of a claim. A store at its disk reserve refuses that, as does a full directory, and both need
// this gateway's deletes and collector.
func ignoreLackOfSpace(err error) error {
	if errors.Is(err, client.ErrResourceExhausted) || blobstore.IsDiskFull(err) {
		slog.Warn("could not claim the directory; the first upload will", "error", err)
		return nil
	}
	return err
}

func adoptDirectory(ctx context.Context, zephyr *client.Client, options options) error {
	options.adoption.SettleDelay = catalog.SettleDelay
	unreferencedCount, err := catalog.AdoptDirectory(ctx, zephyr, options.directory, options.adoption)
	if errors.Is(err, catalog.ErrMissingBlobs) {
		return fmt.Errorf("%w; restore the files or a newer backup, or add --delete-missing", err)
	}
	if err == nil {
		fmt.Printf("%s is bound to cluster %s, and has %d files that no record names\n", options.directory, zephyr.GetClusterID(), unreferencedCount)
	}
	return err
}

// reloadCertificates reads the client certificate again after each signal.
func reloadCertificates(zephyr *client.Client, signals <-chan os.Signal) {
	for range signals {
		if err := zephyr.ReloadCertificates(); err != nil {
			slog.Error("cannot reload the certificates; the previous ones stay in use", "error", err)
		} else {
			slog.Info("reloaded the certificates")
		}
	}
}
