package integration

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

func TestCacheServesUntilALoadBalancerHasSeenThreeFailedChecks(t *testing.T) {
	const checkInterval, failedCheckLimit = time.Second, 3
	for _, isColocated := range []bool{false, true} {
		t.Run(fmt.Sprint("colocated=", isColocated), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Options{ColocatesCaches: isColocated})
			cache := c.getNode("cache-1")
			sendRequest := func(method, path, body string) (status int, isConnectionClosed bool) {
				request, err := http.NewRequestWithContext(newContext(t), method, "http://"+cache.HTTPAddress+path, strings.NewReader(body))
				require.NoError(t, err)
				request.Header = http.Header{"Content-Type": {"application/json"}, "User-Agent": {"load-balancer"}}
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				_, err = io.Copy(io.Discard, response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				return response.StatusCode, response.Close
			}
			exitErrors := make(chan error, 1)
			for checkCount, failedCheckCount := 1, 0; failedCheckCount < failedCheckLimit; checkCount++ {
				if checkCount > 1 {
					time.Sleep(checkInterval)
				}
				status, isConnectionClosed := sendRequest(http.MethodPost, "/zephyr.v1.MetadataService/Put", `{"bucket": "bucket", "key": "key"}`)
				require.Equal(t, http.StatusOK, status)
				require.True(t, isConnectionClosed || failedCheckCount == 0, "a persistent connection must move to another cache")
				if status, _ := sendRequest(http.MethodGet, adminclient.ReadinessPath, ""); status != http.StatusOK {
					failedCheckCount++
				}
				if checkCount == 3 {
					go func() { exitErrors <- c.Terminate(cache.Name) }()
				}
			}
			require.NoError(t, <-exitErrors)
		})
	}
}
