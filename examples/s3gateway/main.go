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
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/gateway"
)

// The credentials come from the environment, because other users can read a process's arguments.
const (
	accessKeyVariable = "S3GATEWAY_ACCESS_KEY"
	secretKeyVariable = "S3GATEWAY_SECRET_KEY"
)

const usageExitCode = 2

type options struct {
	zephyr    client.Config
	gateway   gateway.Config
	directory string
	retention time.Duration
}

func main() {
	options, err := parseOptions()
	if err != nil {
		fmt.Fprintln(os.Stderr, "s3gateway:", err)
		os.Exit(usageExitCode)
	}
	if err := run(options); err != nil {
		fmt.Fprintln(os.Stderr, "s3gateway:", err)
		os.Exit(1)
	}
}

func parseOptions() (options, error) {
	var parsed options
	endpoints := flag.String("endpoint", "127.0.0.1:7400", "HTTP `HOST:PORT,...` of Zephyr caches")
	flag.StringVar(&parsed.zephyr.CertificateDirectory, "certs-dir", "", "connect to Zephyr with the client certificate in `DIR`")
	flag.StringVar(&parsed.directory, "dir", "", "`DIR` for object bytes, shared by all gateways of the cluster (required)")
	flag.StringVar(&parsed.gateway.Address, "listen", "127.0.0.1:9000", "`HOST:PORT` for S3 requests, in plain HTTP")
	flag.StringVar(&parsed.gateway.Region, "region", "us-east-1", "`REGION` that requests are signed for")
	flag.DurationVar(&parsed.retention, "retention", 0, "keep the bytes of replaced and deleted objects this long; exceed the retention of Zephyr's backups")
	flag.Parse()
	parsed.zephyr.Endpoints = strings.Split(*endpoints, ",")
	parsed.gateway.AccessKey, parsed.gateway.SecretKey = os.Getenv(accessKeyVariable), os.Getenv(secretKeyVariable)

	switch {
	case flag.NArg() > 0:
		return parsed, fmt.Errorf("unexpected argument %q", flag.Arg(0))
	case parsed.directory == "":
		return parsed, errors.New("--dir is required")
	case parsed.retention < 0:
		return parsed, fmt.Errorf("--retention is %v; it must not be negative", parsed.retention)
	case parsed.gateway.AccessKey == "" || parsed.gateway.SecretKey == "":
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
	objects, err := catalog.Open(ctx, zephyr, options.directory)
	if err != nil {
		return err
	}
	var collector sync.WaitGroup
	collector.Go(func() { objects.RunCollector(ctx, options.retention) })
	options.gateway.OnListen = func(address net.Addr) { fmt.Printf("ready: http://%s\n", address) }
	err = gateway.Serve(ctx, objects, options.gateway)
	stop()
	collector.Wait()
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
