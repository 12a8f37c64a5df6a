package integration

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

func TestHTTPClientsBindToTheirCluster(t *testing.T) {
	t.Parallel()
	own, foreign := startCluster(t, localcluster.Options{Caches: 1}), startCluster(t, localcluster.Options{Caches: 1})
	ownID, refusal := own.getClusterID(), "belongs to cluster "+foreign.getClusterID()
	for _, arguments := range [][]string{{"put", "clips/a"}, {"garbage", "list"}, {"ranges"}} {
		arguments = append(arguments, "--cluster-id", ownID)
		runZephyr(t, append(arguments, "--endpoint", own.Endpoints()[0])...).requireSuccess(t)
		runZephyr(t, append(arguments, "--endpoint", foreign.Endpoints()[0])...).requireFailure(t, 1, refusal)
	}

	// The foreign cluster takes over the Python client's address after its first put.
	var isTakenOver atomic.Bool
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			target := map[bool]*testCluster{false: own, true: foreign}[isTakenOver.Load()]
			request.SetURL(&url.URL{Scheme: "http", Host: target.Endpoints()[0]})
		},
		ModifyResponse: func(response *http.Response) error {
			if response.StatusCode == http.StatusOK && response.Request.URL.Path == zephyrv1connect.MetadataServicePutProcedure {
				isTakenOver.Store(true)
			}
			return nil
		},
	})
	defer proxy.Close()
	const program = `
import sys, zephyr_client
client = zephyr_client.Client(sys.argv[1])
client.put_object("clips", "first")
client._timeout_seconds = 0
client.put_object("clips", "second")`
	python := exec.CommandContext(newContext(t), "python3", "-B", "-c", program, proxy.Listener.Addr().String())
	python.Dir = "../../examples/python"
	output, err := python.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), refusal)
	own.runClientCommand("get", "clips/first").requireSuccess(t)
	require.Empty(t, foreign.runClientCommand("list", "clips").requireSuccess(t))
}
