package integration

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

func TestOperationsUnderTLS(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{TLS: true, EnableFaults: true})
	directory := cluster.CertificateDirectory()
	credentials := loadCredentials(t, directory, certs.RoleClient)
	anonymous := credentials.ClientConfig()
	anonymous.GetClientCertificate = nil
	store, cache := cluster.getNode("store-1"), cluster.getNode("cache-1")
	readMetric := func(node localcluster.Node, series string) float64 {
		_, metrics, err := sendHTTP(t, credentials.ClientConfig(), http.MethodGet, node.HTTPAddress, adminclient.MetricsPath, "")
		require.NoError(t, err)
		_, remainder, isFound := strings.Cut(metrics, "\n"+series+" ")
		require.True(t, isFound, series)
		value, err := strconv.ParseFloat(strings.Fields(remainder)[0], 64)
		require.NoError(t, err)
		return value
	}

	t.Run("only the probes need no certificate", func(t *testing.T) {
		for _, node := range []localcluster.Node{store, cluster.getNode("witness-1"), cache} {
			for request, expected := range map[string]int{
				"GET /healthz":                        http.StatusOK,
				"GET /readyz":                         http.StatusOK,
				"GET /metrics":                        http.StatusUnauthorized,
				"GET /discovery":                      http.StatusUnauthorized,
				"GET /status/":                        http.StatusUnauthorized,
				"GET /debug/pprof/":                   http.StatusUnauthorized,
				"GET /healthz/../metrics":             http.StatusUnauthorized,
				"POST /zephyr.v1.MetadataService/Put": http.StatusUnauthorized,
				"PUT " + adminclient.PartitionPath:    http.StatusUnauthorized,
			} {
				method, path, _ := strings.Cut(request, " ")
				status, content, err := sendHTTP(t, anonymous, method, node.HTTPAddress, path, "")
				require.NoError(t, err)
				require.Equal(t, expected, status, "%s on %s: %s", request, node.Name, content)
			}
		}
	})

	t.Run("connections without a certificate take nothing from clients", func(t *testing.T) {
		const connectionCount = 8
		config := anonymous.Clone()
		config.NextProtos = []string{"h2"}
		for range connectionCount {
			connection, err := tls.Dial("tcp", store.HTTPAddress, config)
			require.NoError(t, err)
			defer connection.Close()
			// The acknowledgement of the empty SETTINGS frame shows that the server has read the preface.
			_, err = connection.Write([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"))
			require.NoError(t, err)
			for received := ""; !strings.Contains(received, "\x00\x00\x00\x04\x01\x00\x00\x00\x00"); {
				buffer := make([]byte, 256)
				count, err := connection.Read(buffer)
				require.NoError(t, err)
				received += string(buffer[:count])
			}
		}
		require.Less(t, readMetric(store, `zephyr_budget_connections{budget="clients"}`), float64(connectionCount))
	})

	t.Run("a node refuses to start with a certificate for another host", func(t *testing.T) {
		result := runZephyr(t, "cache", "--certs-dir", directory, "--join", store.Address, "--advertise", "cache.test:7401")
		require.NotZero(t, result.exitCode)
		require.Contains(t, result.stderr, `advertised host "cache.test"`)
	})

	t.Run("a renewed certificate is loaded without a signal, and the expiry follows", func(t *testing.T) {
		const expirySeries = `zephyr_certificate_expiry_timestamp_seconds{certificate=%q}`
		expiry := loadCredentials(t, directory, certs.RoleNode).GetExpiry()
		require.EqualValues(t, expiry.Leaf.Unix(), readMetric(cache, fmt.Sprintf(expirySeries, "node")))
		require.EqualValues(t, expiry.Authority.Unix(), readMetric(cache, fmt.Sprintf(expirySeries, "authority")))

		waitUntil(t, "a new certificate expires later", func() error {
			runZephyr(t, "certs", "--dir", directory, "--hosts", "renewed.test").requireSuccess(t)
			if loadCredentials(t, directory, certs.RoleNode).GetExpiry() == expiry {
				return fmt.Errorf("it expires at %v too", expiry.Leaf)
			}
			return nil
		})
		expected := loadCredentials(t, directory, certs.RoleNode).GetExpiry().Leaf.Unix()
		waitUntil(t, "the node reports the new expiry", func() error {
			if actual := int64(readMetric(cache, fmt.Sprintf(expirySeries, "node"))); actual != expected {
				return fmt.Errorf("the expiry is %d, expected %d", actual, expected)
			}
			return nil
		})
	})
}
