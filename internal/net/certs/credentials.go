package certs

import (
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// The names of the roles, as used in certificates and file names.
const (
	RoleNode   = "node"
	RoleClient = "client"
	RoleAdmin  = "admin"
	// RoleProxy has the permissions of RoleClient, and may also serve clients that name it as their proxy. Its
	// certificate has both organizational units, so a node of any release accepts it as a client's.
	RoleProxy = "proxy"
)

var rolesByName = map[string]event.Role{
	RoleNode:   event.RoleNode,
	RoleClient: event.RoleClient,
	RoleAdmin:  event.RoleAdmin,
}

// Credentials are the certificate of one role and the authorities that it trusts. They are safe
// for concurrent use. A nil *Credentials stands for plaintext: its TLS configurations are nil.
type Credentials struct {
	directory string
	role      string
	// host, unless it is empty, is a name or address for which the certificate must be valid.
	host string
	// proxyAddress is empty, or the only address at which GetDialConfig accepts RoleProxy.
	proxyAddress string
	current      atomic.Pointer[keyMaterial]

	// reloadMutex guards lastFiles, which is what the last reload has read, and hasRejectedFiles.
	reloadMutex      sync.Mutex
	lastFiles        files
	hasRejectedFiles bool
}

// Load reads ca.crt, ROLE.crt and ROLE.key from directory. It fails for a certificate that a peer
// with the same ca.crt would refuse.
func Load(directory, role string) (*Credentials, error) {
	if err := validateRole(role); err != nil {
		return nil, err
	}
	return load(&Credentials{directory: directory, role: role})
}

// LoadNode is Load for a node that its peers dial at host.
func LoadNode(directory, host string) (*Credentials, error) {
	return load(&Credentials{directory: directory, role: RoleNode, host: host})
}

// TrustProxy makes GetDialConfig require RoleProxy at address. It must precede any other use of c.
func (c *Credentials) TrustProxy(address string) {
	if c != nil {
		c.proxyAddress = address
	}
}

func load(c *Credentials) (*Credentials, error) {
	if err := c.Reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Reload reads the files again for later handshakes. After an error the old ones stay in use.
func (c *Credentials) Reload() (err error) {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	if c.lastFiles, err = readFiles(c.directory, c.role); err != nil {
		return err
	}
	material, err := c.lastFiles.parse(c.role, c.host)
	if c.hasRejectedFiles = err != nil; err == nil {
		c.current.Store(material)
	}
	return err
}

// HasChangedFiles reports whether the files differ from those that the last reload has read, or
// have become valid since it rejected them, as a certificate does at the start of its validity period.
func (c *Credentials) HasChangedFiles() bool {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	current, _ := readFiles(c.directory, c.role) // An unreadable file counts as empty.
	if current == c.lastFiles && c.hasRejectedFiles {
		_, err := current.parse(c.role, c.host)
		return err == nil
	}
	return current != c.lastFiles
}

// GetExpiry returns when the certificate in use stops being accepted.
func (c *Credentials) GetExpiry() Expiry { return c.current.Load().expiry }

// ServerConfig returns a configuration that requires a trusted client certificate with a role.
// It follows Reload.
func (c *Credentials) ServerConfig() *tls.Config { return c.newServerConfig(tls.RequireAnyClientCert) }

// AnonymousServerConfig is like ServerConfig, but also accepts a client that sends no certificate.
// GetRole returns 0 for such a client.
func (c *Credentials) AnonymousServerConfig() *tls.Config {
	return c.newServerConfig(tls.RequestClientCert)
}

func (c *Credentials) newServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	if c == nil {
		return nil
	}
	config := newBaseConfig()
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &c.current.Load().certificate, nil
	}
	// VerifyConnection checks the chain, because ClientCAs could not follow Reload.
	config.ClientAuth = clientAuth
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 && clientAuth == tls.RequestClientCert {
			return nil
		}
		return verifyClient(state.PeerCertificates, c.current.Load().authorities)
	}
	return config
}

// ClientConfig returns a configuration that requires a server with the node role and a matching
// host name. Its certificate follows Reload. Its authorities are those loaded at the call.
func (c *Credentials) ClientConfig() *tls.Config { return c.newClientConfig(RoleNode) }

// GetDialConfig is ClientConfig for a server at address, which may be that of TrustProxy.
func (c *Credentials) GetDialConfig(address string) *tls.Config {
	if c != nil && c.proxyAddress != "" && address == c.proxyAddress {
		return c.newClientConfig(RoleProxy)
	}
	return c.ClientConfig()
}

func (c *Credentials) newClientConfig(serverRole string) *tls.Config {
	if c == nil {
		return nil
	}
	config := newBaseConfig()
	config.RootCAs = c.current.Load().authorities
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.current.Load().certificate, nil
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := requireRole(state.PeerCertificates[0], serverRole); err != nil {
			return fmt.Errorf("the server certificate does not have role %q: %w", serverRole, err)
		}
		return nil
	}
	return config
}

// GetRole returns the role in the peer's certificate, or 0 if there is none. state must come from
// a connection that uses a configuration of this package.
func GetRole(state tls.ConnectionState) event.Role {
	if len(state.PeerCertificates) == 0 {
		return 0
	}
	role, _ := findRole(state.PeerCertificates[0]) // The handshake has reported any error.
	return rolesByName[role]
}

func validateRole(role string) error {
	if rolesByName[role] == 0 && role != RoleProxy {
		return fmt.Errorf("unknown role %q, expected %q, %q, %q or %q", role, RoleNode, RoleClient, RoleAdmin, RoleProxy)
	}
	return nil
}

// IsServerRole reports whether the certificates of role accept connections, and so have host names.
func IsServerRole(role string) bool { return role == RoleNode || role == RoleProxy }

func newBaseConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
}
