package integration

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// boundaryCall sends a request at or beyond a limit.
type boundaryCall func(ctx context.Context, service zephyrv1connect.MetadataServiceClient) error

func newBoundaryCall[Request, Response any](
	call func(zephyrv1connect.MetadataServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) boundaryCall {
	return func(ctx context.Context, service zephyrv1connect.MetadataServiceClient) error {
		_, err := call(service, ctx, connect.NewRequest(request))
		return err
	}
}

func listBoundaryCalls() (valid, invalid map[string]boundaryCall) {
	type service = zephyrv1connect.MetadataServiceClient
	bucket, key := strings.Repeat("b", keys.MaxBucketBytes), strings.Repeat("k", keys.MaxKeyBytes)
	newPut := func(metadataBytes int) *zephyrv1.PutRequest {
		put := &zephyrv1.PutRequest{Bucket: bucket, Key: key, Location: make([]byte, keys.MaxLocationBytes), UserMetadata: map[string]string{}}
		for index := range metadataBytes / 4 {
			put.UserMetadata[fmt.Sprintf("%04d", index)] = ""
		}
		return put
	}
	valid = map[string]boundaryCall{
		"largest put":           newBoundaryCall(service.Put, newPut(keys.MaxUserMetadataBytes)),
		"longest prefix":        newBoundaryCall(service.List, &zephyrv1.ListRequest{Bucket: bucket, Prefix: key, MaxKeys: 1 << 30}),
		"empty acknowledgement": newBoundaryCall(service.AckGarbage, &zephyrv1.AckGarbageRequest{}),
	}
	invalid = map[string]boundaryCall{
		"excess metadata": newBoundaryCall(service.Put, newPut(keys.MaxUserMetadataBytes+4)),
		"excess key":      newBoundaryCall(service.Get, &zephyrv1.GetRequest{Bucket: bucket, Key: key + "k"}),
		"corrupt token":   newBoundaryCall(service.List, &zephyrv1.ListRequest{Bucket: bucket, PageToken: strings.Repeat("A", keys.MaxPageTokenBytes)}),
	}
	for _, size := range []struct{ entryCount, keyBytes int }{{keys.MaxListKeys, 8}, {keys.MaxListKeys, 67}, {100, keys.MaxKeyBytes}, {keys.MaxListKeys + 1, 67}} {
		garbage, changes, calls := &zephyrv1.AckGarbageRequest{}, &zephyrv1.AckChangesRequest{}, valid
		for index := range size.entryCount {
			key := fmt.Sprintf("%0*d", size.keyBytes, index)
			garbage.Entries = append(garbage.Entries, &zephyrv1.ObjectVersion{Bucket: "clips", Key: key, Version: 1})
			changes.Entries = append(changes.Entries, &zephyrv1.ObjectRevision{Bucket: "clips", Key: key, Revision: 1})
		}
		if size.entryCount > keys.MaxListKeys {
			calls = invalid
		}
		calls[fmt.Sprint("garbage ", size)], calls[fmt.Sprint("changes ", size)] = newBoundaryCall(service.AckGarbage, garbage), newBoundaryCall(service.AckChanges, changes)
	}
	return valid, invalid
}

func TestBoundaryRequestsHaveEqualResultsAtACacheAndAProxy(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, localcluster.Options{}), newContext(t)
	proxy, err := localcluster.StartProxy(ctx, localcluster.ProxyOptions{Binary: binaryPath, LogDirectory: t.TempDir(), Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	defer func() { require.NoError(t, proxy.Stop()) }()
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	direct := zephyrv1connect.NewMetadataServiceClient(httpClient, "http://"+cluster.Endpoints()[0])
	proxied := zephyrv1connect.NewMetadataServiceClient(httpClient, "http://"+proxy.HTTPAddress)

	valid, invalid := listBoundaryCalls()
	for name, call := range valid {
		for _, service := range []zephyrv1connect.MetadataServiceClient{proxied, direct} {
			// Like any caller, the test repeats a call that a loaded machine has shed or delayed.
			waitUntil(t, name, func() error { return call(ctx, service) })
		}
	}
	for name, call := range invalid {
		directErr := call(ctx, direct)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(directErr), name)
		require.EqualError(t, call(ctx, proxied), directErr.Error(), name)
	}
}

func TestProxyThatWaitsForAnEndpointLoadsNewCertificates(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, localcluster.Options{TLS: true}), newContext(t)
	directory, logDirectory := filepath.Join(t.TempDir(), "certs"), t.TempDir()
	require.NoError(t, certs.CreateAuthority(directory))
	require.NoError(t, certs.Issue(directory, certs.RoleProxy))
	require.NoError(t, certs.Issue(directory, certs.RoleClient))
	result := make(chan error, 1)
	go func() {
		proxy, err := localcluster.StartProxy(ctx, localcluster.ProxyOptions{
			Binary: binaryPath, LogDirectory: logDirectory, Endpoints: cluster.Endpoints(), CertificateDirectory: directory,
		})
		if err == nil {
			err = proxy.Stop()
		}
		result <- err
	}()
	waitUntilLogged(t, filepath.Join(logDirectory, "proxy.log"), "no endpoint leads to the cluster")
	for _, name := range []string{"ca.crt", "proxy.crt", "proxy.key", "client.crt", "client.key"} {
		content, err := os.ReadFile(filepath.Join(cluster.CertificateDirectory(), name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	require.NoError(t, <-result)
}
