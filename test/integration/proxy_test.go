package integration

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/bench/report"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

type testProxy struct {
	*localcluster.Proxy
	cluster *testCluster
	url     string
}

func startClusterWithProxy(t *testing.T) *testProxy {
	t.Parallel()
	cluster, logDirectory := startCluster(t, localcluster.Options{TLS: true}), t.TempDir()
	started, err := localcluster.StartProxy(newContext(t), localcluster.ProxyOptions{
		Binary: binaryPath, LogDirectory: logDirectory, Endpoints: cluster.Endpoints(), CertificateDirectory: cluster.CertificateDirectory(),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Stop()) })
	return &testProxy{started, cluster, "https://" + started.HTTPAddress}
}

// newHTTPClient returns a client with the certificate of role, or with none if role is empty.
func (p *testProxy) newHTTPClient(role string) *http.Client {
	loadedRole := role
	if role == "" {
		loadedRole = certs.RoleClient
	}
	credentials, err := certs.Load(p.cluster.CertificateDirectory(), loadedRole)
	require.NoError(p.cluster.t, err)
	credentials.TrustProxy(p.HTTPAddress)
	config := credentials.GetDialConfig(p.HTTPAddress)
	if role == "" {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &tls.Certificate{}, nil }
	}
	connections := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	p.cluster.t.Cleanup(connections.CloseIdleConnections)
	return &http.Client{Transport: connections}
}

func (p *testProxy) waitForPuts() {
	httpClient := p.newHTTPClient(certs.RoleClient)
	waitUntil(p.cluster.t, "the proxy has answered a put", func() error {
		response, err := httpClient.Get(p.url + adminclient.MetricsPath) //nolint:noctx // The test's own timeout bounds it.
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if metrics, err := io.ReadAll(response.Body); err != nil {
			return err
		} else if _, rest, _ := strings.Cut(string(metrics), `zephyr_proxy_calls_total{method="put"} `); rest == "" || rest[0] == '0' {
			return fmt.Errorf("the counter is %.8q", rest)
		}
		return nil
	})
}

func TestProxyServesGRPCAndJSONOnlyToClients(t *testing.T) {
	p := startClusterWithProxy(t)
	ctx, direct := newContext(t), p.cluster.dialClient()
	for key, encoding := range map[string]connect.ClientOption{"grpc": connect.WithGRPC(), "json": connect.WithProtoJSON()} {
		service := zephyrv1connect.NewMetadataServiceClient(p.newHTTPClient(certs.RoleClient), p.url, encoding)
		put := &zephyrv1.PutRequest{Bucket: "clips", Key: key, Size: 7, IfAbsent: true, RequestId: "first", FirstSentAt: timestamppb.Now()}
		written, err := service.Put(ctx, connect.NewRequest(put))
		require.NoError(t, err)
		repeated, err := direct.Put(ctx, client.PutRequest{
			Bucket: "clips", Key: key, Size: 7, IfAbsent: true, RequestID: put.RequestId, FirstSentAt: put.FirstSentAt.AsTime(),
		})
		require.NoError(t, err, "a cache recognizes the retry of a write that passed the proxy")
		require.Equal(t, written.Msg.Object.Version, repeated.Object.Version)

		read, err := service.Get(ctx, connect.NewRequest(&zephyrv1.GetRequest{Bucket: "clips", Key: key}))
		require.NoError(t, err)
		require.Equal(t, written.Msg.Object.Version, read.Msg.Object.Version)
		page, err := service.List(ctx, connect.NewRequest(&zephyrv1.ListRequest{Bucket: "clips", Prefix: key}))
		require.NoError(t, err)
		require.Len(t, page.Msg.Objects, 1)
		_, err = service.Put(ctx, connect.NewRequest(&zephyrv1.PutRequest{Bucket: "clips", Key: key, IfAbsent: true}))
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
		_, err = service.Get(ctx, connect.NewRequest(&zephyrv1.GetRequest{Bucket: "clips"}))
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		_, err = service.Delete(ctx, connect.NewRequest(&zephyrv1.DeleteRequest{Bucket: "clips", Key: key, EnqueuePrevious: true}))
		require.NoError(t, err)
		garbage, err := service.ListGarbage(ctx, connect.NewRequest(&zephyrv1.ListGarbageRequest{Bucket: "clips"}))
		require.NoError(t, err)
		require.NotEmpty(t, garbage.Msg.Entries)
	}

	anonymous := zephyrv1connect.NewMetadataServiceClient(p.newHTTPClient(""), p.url)
	_, err := anonymous.Get(ctx, connect.NewRequest(&zephyrv1.GetRequest{Bucket: "clips", Key: "a"}))
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	_, err = client.Dial(ctx, client.Config{Endpoints: []string{p.HTTPAddress}, CertificateDirectory: p.cluster.CertificateDirectory()})
	require.ErrorContains(t, err, `does not have role "node"`, "the proxy's certificate does not pass for a cache's")
}

// Each writer advances a counter by conditional puts, which fail if any put is lost or applied twice.
func TestGoClientsLoseNoCallWithTheirProxy(t *testing.T) {
	const writerCount, putsPerPhase = 4, 100
	p := startClusterWithProxy(t)
	ctx := newContext(t)
	dialed, err := client.Dial(ctx, client.Config{
		Endpoints: p.cluster.Endpoints(), Proxy: p.Address, CertificateDirectory: p.cluster.CertificateDirectory(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer dialed.Close()

	var putCount atomic.Int64
	var isStopping atomic.Bool
	writers, writerContext := errgroup.WithContext(ctx)
	for index := range writerCount {
		writers.Go(func() error {
			for request := (client.PutRequest{Bucket: "clips", Key: fmt.Sprint(index), IfAbsent: true}); !isStopping.Load(); putCount.Add(1) {
				result, err := dialed.Put(writerContext, request)
				if err != nil {
					return err
				}
				request.IfAbsent, request.IfVersion = false, &result.Object.Version
				time.Sleep(time.Millisecond)
			}
			return nil
		})
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
		p.waitForPuts()
		p.SendSignal(signal)
		for expected := putCount.Load() + putsPerPhase; putCount.Load() < expected; time.Sleep(pollInterval) {
			if writerContext.Err() != nil {
				require.NoError(t, writers.Wait(), signal)
			}
		}
		require.NoError(t, p.Restart(ctx))
	}
	isStopping.Store(true)
	require.NoError(t, writers.Wait())
}

func TestBenchSendsThroughAProxyAndReportsItsCPU(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{TLS: true})
	for _, interfaceName := range []string{"native", "grpc"} {
		arguments := strings.Fields("bench --proxy --json --workload ../../workloads/main.json --key-scale 0.0002 --rate 1000 " +
			"--clients 4 --threads 1 --warmup 0s --duration 1s --timeout 30s --settle-timeout 0s --skip-read-back")
		output := runZephyr(t, append(arguments, "--interface", interfaceName,
			"--endpoint", cluster.Endpoints()[0], "--certs-dir", cluster.CertificateDirectory())...).requireSuccess(t)
		var result report.Result
		require.NoError(t, json.Unmarshal([]byte(output), &result))
		require.Positive(t, result.Goodput)
		require.Positive(t, result.ProxyCPUMicroseconds)
	}
}
