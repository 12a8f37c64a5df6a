package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/driver"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

// startProxy starts this generator's proxy, and directs the measured load to it.
func (c *cluster) startProxy(ctx context.Context, endpoints []string, certificateDirectory string) (err error) {
	options := localcluster.ProxyOptions{Endpoints: endpoints, CertificateDirectory: certificateDirectory}
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	if options.LogDirectory, err = os.MkdirTemp("", "zephyr-bench-proxy-"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	if c.proxy, err = localcluster.StartProxy(ctx, options); err != nil {
		return fmt.Errorf("start the proxy: %w", err) // Its log stays.
	}
	c.proxyLogDirectory = options.LogDirectory
	c.target.(target.Proxied).UseProxy(c.proxy.Address, c.proxy.HTTPAddress)
	return nil
}

// saveProxyMetrics sets page to the proxy's metrics at the time at. It stays empty if the proxy does not answer.
func (c *cluster) saveProxyMetrics(ctx context.Context, at time.Time, page *string) error {
	if err := driver.SleepUntil(ctx, at); err != nil {
		return err
	}
	body, _ := c.proxy.FetchPage(ctx, adminclient.MetricsPath)
	*page = string(body)
	return nil
}

// stopProxy fails if the proxy has exited by itself, because the clients have then measured the direct path.
func (c *cluster) stopProxy() error {
	if c.proxy == nil {
		return nil
	}
	return errors.Join(c.proxy.GetExitError(), c.proxy.Stop(), os.RemoveAll(c.proxyLogDirectory))
}
