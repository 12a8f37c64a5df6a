package promises

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	meanProxyFaultInterval = 10 * time.Second
	// maxProxyPause is far more than a Go client waits before it bypasses a silent proxy.
	maxProxyPause = 2 * time.Second
)

func (e *environment) startProxy(ctx context.Context) error {
	credentials, err := certs.Load(e.cluster.CertificateDirectory(), certs.RoleClient)
	if err != nil {
		return err
	}
	if e.proxy, err = localcluster.StartProxy(ctx, localcluster.ProxyOptions{
		Binary: e.binaryPath, LogDirectory: e.report.directory, Endpoints: e.cluster.Endpoints(), CertificateDirectory: e.cluster.CertificateDirectory(),
		ExtraArguments: e.proxyArguments,
	}); err != nil {
		return err
	}
	credentials.TrustProxy(e.proxy.HTTPAddress)
	e.proxyEndpoint = httpEndpoint{name: "proxy", address: e.proxy.HTTPAddress, clients: newHTTPClients(credentials.GetDialConfig(e.proxy.HTTPAddress))}
	return nil
}

// disturbProxy pauses and restarts the proxy until ctx ends, whatever fault the nodes have. After a pause, the proxy
// sends the writes that its Go client has meanwhile repeated at the caches.
func (e *environment) disturbProxy(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, meanProxyFaultInterval); ctx.Err() == nil; sleepFor(ctx, pickDuration(random, 2*meanProxyFaultInterval)) {
		if err := e.proxy.GetExitError(); err != nil {
			e.report.addFindings(newFinding(promiseNoCrash, "%v", err))
			return
		}
		if random.IntN(2) == 0 {
			e.proxy.SendSignal(syscall.SIGSTOP)
			time.Sleep(pickDuration(random, maxProxyPause))
			e.proxy.SendSignal(syscall.SIGCONT)
			e.report.addCount(groupProbes, "pauses of the proxy", 1)
			continue
		}
		restartContext, cancel := context.WithTimeout(context.Background(), 2*progressTimeout)
		err := e.proxy.Restart(restartContext)
		if cancel(); err != nil {
			e.report.addFindings(newFinding(promiseProgress, "%v", err))
		}
		e.report.addCount(groupProbes, "restarts of the proxy", 1)
	}
}
