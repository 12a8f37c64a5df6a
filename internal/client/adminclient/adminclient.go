// Package adminclient connects operators' tools to the HTTP port of a node.
package adminclient

import (
	"net"
	"net/http"
	"time"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

// The paths of a node's HTTP port, besides the services.
const (
	MetricsPath   = "/metrics"
	HealthPath    = "/healthz"
	ReadinessPath = "/readyz"
	// PartitionPath accepts a PUT of a transport.Partition in JSON, if fault injection is on.
	PartitionPath = "/faults/partition"
	// SyncDelayPath accepts a PUT with the query parameter delay, if fault injection is on.
	SyncDelayPath = "/faults/sync-delay"
)

// AddressHeader is the response header in which a node states its advertised native address.
const AddressHeader = "Zephyr-Address"

const connectTimeout = 5 * time.Second

// New returns a client of the AdminService at endpoint, the HOST:PORT of a cache's HTTP port.
// An empty certificateDirectory means plaintext.
func New(endpoint, certificateDirectory string) (zephyrv1connect.AdminServiceClient, error) {
	httpClient, err := NewHTTPClient(certificateDirectory)
	if err != nil {
		return nil, err
	}
	return zephyrv1connect.NewAdminServiceClient(httpClient, GetBaseURL(endpoint, certificateDirectory)), nil
}

// NewForEach returns one client per endpoint.
func NewForEach(endpoints []string, certificateDirectory string) (clients []zephyrv1connect.AdminServiceClient, err error) {
	for _, endpoint := range endpoints {
		client, err := New(endpoint, certificateDirectory)
		if err != nil {
			return nil, err
		}
		clients = append(clients, client)
	}
	return clients, nil
}

// NewHTTPClient returns a client that presents the admin certificate in certificateDirectory,
// or a plaintext client if certificateDirectory is empty.
func NewHTTPClient(certificateDirectory string) (*http.Client, error) {
	return NewHTTPClientForRole(certificateDirectory, certs.RoleAdmin)
}

// NewHTTPClientForRole is like NewHTTPClient, with the certificate of role.
func NewHTTPClientForRole(certificateDirectory, role string) (*http.Client, error) {
	credentials, err := LoadCredentials(certificateDirectory, role)
	if err != nil {
		return nil, err
	}
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig:     credentials.ClientConfig(),
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: maxConcurrentSplits,
		IdleConnTimeout:     time.Minute,
	}}, nil
}

// LoadCredentials returns the credentials of role, or nil if certificateDirectory is empty.
func LoadCredentials(certificateDirectory, role string) (*certs.Credentials, error) {
	if certificateDirectory == "" {
		return nil, nil
	}
	return certs.Load(certificateDirectory, role)
}

// GetBaseURL returns the URL of endpoint, without a path.
func GetBaseURL(endpoint, certificateDirectory string) string {
	if certificateDirectory == "" {
		return "http://" + endpoint
	}
	return "https://" + endpoint
}
