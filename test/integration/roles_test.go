package integration

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

func loadCredentials(t *testing.T, directory, role string) *certs.Credentials {
	t.Helper()
	credentials, err := certs.Load(directory, role)
	require.NoError(t, err)
	return credentials
}

func callNative(t *testing.T, credentials *certs.Credentials, address string, request *wire.Message) (*wire.Message, error) {
	t.Helper()
	loop, err := transport.NewLoop(transport.LoopConfig{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer loop.Close()
	return transport.Call(newContext(t), loop, address, request)
}

// sendHTTP sends body as JSON on a new connection. A nil config means plaintext.
func sendHTTP(t *testing.T, config *tls.Config, method, address, path, body string) (status int, content string, err error) {
	t.Helper()
	scheme := "https://"
	if config == nil {
		scheme = "http://"
	}
	request, err := http.NewRequestWithContext(newContext(t), method, scheme+address+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	return response.StatusCode, string(received), err
}

func TestCertificateRoles(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{TLS: true, EnableFaults: true})
	directory := cluster.CertificateDirectory()
	clientCredentials, adminCredentials := loadCredentials(t, directory, certs.RoleClient), loadCredentials(t, directory, certs.RoleAdmin)
	store, witness, cache := cluster.getNode("store-1"), cluster.getNode("witness-1"), cluster.getNode("cache-1")

	t.Run("a client certificate cannot send node messages", func(t *testing.T) {
		for _, node := range []localcluster.Node{store, witness, cache} {
			for _, request := range []*wire.Message{
				{Body: &wire.Message_StoreBatch{StoreBatch: &wire.StoreBatch{}}},
				{Body: &wire.Message_WriteRequest{WriteRequest: &wire.WriteRequest{}}},
				{Body: &wire.Message_ReadRequest{ReadRequest: &wire.ReadRequest{}}},
				{Body: &wire.Message_AnnounceRequest{AnnounceRequest: &wire.AnnounceRequest{}}},
				{Body: &wire.Message_CheckRequest{CheckRequest: &wire.CheckRequest{}}},
				{Body: &wire.Message_InitResponse{InitResponse: &wire.InitResponse{}}},
				{Body: &wire.Message_StoreRequest{StoreRequest: &wire.StoreRequest{Operation: &wire.StoreRequest_Probe{Probe: &wire.Probe{}}}}},
				{Body: &wire.Message_Control{Control: &wire.Control{Body: &wire.Control_GetStatus{GetStatus: &zephyrv1.GetStatusRequest{}}}}},
			} {
				reply, err := callNative(t, clientCredentials, node.Address, request)
				require.NoError(t, err)
				require.Equal(t, wire.Code_CODE_PERMISSION_DENIED, reply.GetError().GetCode(), "%T to %s", request.Body, node.Name)
			}
		}
	})

	t.Run("admin routes need the admin role", func(t *testing.T) {
		for _, route := range []struct{ method, address, path, body string }{
			{http.MethodPost, cache.HTTPAddress, "/zephyr.v1.AdminService/GetStatus", "{}"},
			{http.MethodPost, cache.HTTPAddress, "/zephyr.v1.AdminService/Split", `{"bucket":"b","key":"k"}`},
			{http.MethodGet, cache.HTTPAddress, "/status/", ""},
			{http.MethodGet, store.HTTPAddress, "/debug/pprof/heap", ""},
			{http.MethodPut, witness.HTTPAddress, adminclient.PartitionPath, "{}"},
		} {
			for role, expected := range map[string]int{certs.RoleClient: http.StatusForbidden, certs.RoleNode: http.StatusForbidden, certs.RoleAdmin: http.StatusOK} {
				status, content, err := sendHTTP(t, loadCredentials(t, directory, role).ClientConfig(), route.method, route.address, route.path, route.body)
				require.NoError(t, err)
				require.Equal(t, expected, status, "%s as %s: %s", route.path, role, content)
			}
		}
	})

	t.Run("every port refuses a peer without a trusted certificate", func(t *testing.T) {
		anonymous := clientCredentials.ClientConfig()
		anonymous.GetClientCertificate = nil
		foreignDirectory := t.TempDir()
		runZephyr(t, "certs", "--dir", foreignDirectory).requireSuccess(t)
		foreign := clientCredentials.ClientConfig()
		foreign.GetClientCertificate = loadCredentials(t, foreignDirectory, certs.RoleAdmin).ClientConfig().GetClientCertificate

		for _, node := range []localcluster.Node{store, witness, cache} {
			// TestOperationsUnderTLS covers the HTTP port without a certificate.
			for config, addresses := range map[*tls.Config][]string{anonymous: {node.Address}, foreign: {node.Address, node.HTTPAddress}} {
				for _, address := range addresses {
					// In TLS 1.3 the client learns of the refusal with its first read.
					connection, err := (&tls.Dialer{Config: config}).DialContext(newContext(t), "tcp", address)
					if err == nil {
						_, err = connection.Read(make([]byte, 1))
						connection.Close()
					}
					require.ErrorContains(t, err, "certificate", "%s of %s", address, node.Name)
				}
			}
			status, _, _ := sendHTTP(t, nil, http.MethodGet, node.HTTPAddress, adminclient.HealthPath, "")
			require.NotEqual(t, http.StatusOK, status)
			_, err := callNative(t, nil, node.Address, &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}})
			require.Error(t, err)
		}
	})

	t.Run("SIGHUP reloads the certificate", func(t *testing.T) {
		config := adminCredentials.ClientConfig()
		config.ServerName = "renewed.test"
		connectToBothPorts := func() error {
			for _, address := range []string{cache.Address, cache.HTTPAddress} {
				connection, err := (&tls.Dialer{Config: config}).DialContext(newContext(t), "tcp", address)
				if err != nil {
					return err
				}
				connection.Close()
			}
			return nil
		}
		require.ErrorContains(t, connectToBothPorts(), "renewed.test")

		// The node's poll ignores unchanged files, so only the signal can cause this reload.
		require.NoError(t, syscall.Kill(cache.PID, syscall.SIGHUP))
		waitUntilLogged(t, cluster.GetLogPath(cache.Name), "reloaded the certificates")

		runZephyr(t, "certs", "--dir", directory, "--roles", "node", "--hosts", "renewed.test").requireSuccess(t)
		require.NoError(t, syscall.Kill(cache.PID, syscall.SIGHUP))
		waitUntil(t, "the new certificate is served", connectToBothPorts)

		require.NoError(t, os.WriteFile(filepath.Join(directory, "node.crt"), []byte("damaged"), 0o600))
		require.NoError(t, syscall.Kill(cache.PID, syscall.SIGHUP))
		waitUntilLogged(t, cluster.GetLogPath(cache.Name), "cannot reload the certificates")
		require.NoError(t, connectToBothPorts())
	})
}
