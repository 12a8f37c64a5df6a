package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// ProxyOptions configures a Proxy. All fields but CertificateDirectory and ExtraArguments are required.
type ProxyOptions struct {
	// Binary is the zephyr executable.
	Binary string
	// LogDirectory gets proxy.log.
	LogDirectory string
	// Endpoints are the HTTP addresses of caches, of a local cluster or any other.
	Endpoints []string
	// CertificateDirectory holds the certificates of the proxy and client roles. Empty means plaintext.
	CertificateDirectory string
	// ExtraArguments are appended to the command.
	ExtraArguments []string
}

// Proxy is a "zephyr proxy" on loopback ports and on the CPUs of this program.
type Proxy struct {
	*ProcessGroup
	// Address is that of the native protocol.
	Address, HTTPAddress string
	options              ProxyOptions
}

// StartProxy returns a proxy that is ready. The caller must call Stop, unless there is an error.
func StartProxy(ctx context.Context, options ProxyOptions) (_ *Proxy, err error) {
	p := &Proxy{options: options}
	if p.ProcessGroup, err = NewProcessGroup(options.LogDirectory, nil); err != nil {
		return nil, err
	}
	if p.Address, err = p.AllocateAddress(); err == nil {
		p.HTTPAddress, err = p.AllocateAddress()
	}
	if err == nil {
		err = p.Restart(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, p.Stop())
	}
	return p, nil
}

// SendSignal sends signal to the process.
func (p *Proxy) SendSignal(signal syscall.Signal) { p.processes[0].sendSignal(signal) }

// Restart kills the process if there is one, starts another on the same ports, and waits until that is ready.
func (p *Proxy) Restart(ctx context.Context) error {
	for _, running := range p.processes {
		running.stop(syscall.SIGKILL)
	}
	p.processes = nil
	security := "--insecure"
	if p.options.CertificateDirectory != "" {
		security = "--certs-dir=" + p.options.CertificateDirectory
	}
	command := []string{
		p.options.Binary, "proxy", "--listen=" + p.Address, "--http-listen=" + p.HTTPAddress,
		"--endpoints=" + strings.Join(p.options.Endpoints, ","), security,
	}
	if err := p.Start("proxy", append(command, p.options.ExtraArguments...), os.Environ()); err != nil {
		return err
	}
	return p.waitUntilReady(ctx)
}

// FetchPage returns the body of a successful GET request for path on the HTTP port.
func (p *Proxy) FetchPage(ctx context.Context, path string) ([]byte, error) {
	credentials, err := adminclient.LoadCredentials(p.options.CertificateDirectory, certs.RoleClient)
	if err != nil {
		return nil, err
	}
	credentials.TrustProxy(p.HTTPAddress)
	httpClient := &http.Client{
		Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: credentials.GetDialConfig(p.HTTPAddress), DisableKeepAlives: true},
	}
	url := adminclient.GetBaseURL(p.HTTPAddress, p.options.CertificateDirectory) + path
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}

func (p *Proxy) waitUntilReady(ctx context.Context) (err error) {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		if err := p.GetExitError(); err != nil {
			return err
		}
		if _, err = p.FetchPage(ctx, adminclient.ReadinessPath); err == nil {
			return nil
		}
	}
	return fmt.Errorf("wait for the proxy (see %s): %w", p.processes[0].logPath, errors.Join(ctx.Err(), err))
}
