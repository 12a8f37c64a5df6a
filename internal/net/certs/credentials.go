package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/zephyrline/zephyr/internal/base/event"
)

// The names of the roles, as used in certificates and file names.
const (
	RoleNode   = "node"
	RoleClient = "client"
	RoleAdmin  = "admin"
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
	current   atomic.Pointer[keyMaterial]
}

type keyMaterial struct {
	certificate tls.Certificate
	authorities *x509.CertPool
}

// Load reads ca.crt, ROLE.crt and ROLE.key from directory.
func Load(directory, role string) (*Credentials, error) {
	if err := validateRole(role); err != nil {
		return nil, err
	}
	c := &Credentials{directory: directory, role: role}
	if err := c.Reload(); err != nil {
		return nil, err
	}
	return c, nil
}

// Reload reads the files again for later handshakes. After an error the old ones stay in use.
func (c *Credentials) Reload() error {
	authorityPath, _ := getPaths(c.directory, authorityName)
	authorityPEM, err := os.ReadFile(authorityPath)
	if err != nil {
		return fmt.Errorf("load the certificate authority: %w", err)
	}
	material := &keyMaterial{authorities: x509.NewCertPool()}
	if !material.authorities.AppendCertsFromPEM(authorityPEM) {
		return fmt.Errorf("%s contains no PEM certificate", authorityPath)
	}
	certificatePath, keyPath := getPaths(c.directory, c.role)
	if material.certificate, err = tls.LoadX509KeyPair(certificatePath, keyPath); err != nil {
		return fmt.Errorf("load %s and %s: %w", certificatePath, keyPath, err)
	}
	leaf := material.certificate.Leaf
	if getCertificateRole(leaf) != rolesByName[c.role] {
		return fmt.Errorf("%s has role %q, expected %q", certificatePath, leaf.Subject.OrganizationalUnit, c.role)
	}
	if err := material.verifyCertificate(leaf); err != nil {
		return fmt.Errorf("verify %s against %s: %w", certificatePath, authorityPath, err)
	}
	c.current.Store(material)
	return nil
}

// ServerConfig returns a configuration that requires a trusted client certificate with a role.
// It follows Reload.
func (c *Credentials) ServerConfig() *tls.Config {
	if c == nil {
		return nil
	}
	config := newBaseConfig()
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &c.current.Load().certificate, nil
	}
	// VerifyConnection checks the chain, because ClientCAs could not follow Reload.
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if GetRole(state) == 0 {
			return errors.New("the client certificate has no role")
		}
		return c.current.Load().verifyCertificate(state.PeerCertificates[0])
	}
	return config
}

// ClientConfig returns a configuration that requires a server with the node role and a matching
// host name. Its certificate follows Reload. Its authorities are those loaded at the call.
func (c *Credentials) ClientConfig() *tls.Config {
	if c == nil {
		return nil
	}
	config := newBaseConfig()
	config.RootCAs = c.current.Load().authorities
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.current.Load().certificate, nil
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if GetRole(state) != event.RoleNode {
			return fmt.Errorf("the server certificate does not have role %q", RoleNode)
		}
		return nil
	}
	return config
}

// GetRole returns the role in the peer's certificate, or 0 if there is none. state must come from
// a connection that uses ServerConfig or ClientConfig.
func GetRole(state tls.ConnectionState) event.Role {
	if len(state.PeerCertificates) == 0 {
		return 0
	}
	return getCertificateRole(state.PeerCertificates[0])
}

func getCertificateRole(certificate *x509.Certificate) event.Role {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return rolesByName[units[0]]
	}
	return 0
}

func validateRole(role string) error {
	if rolesByName[role] == 0 {
		return fmt.Errorf("unknown role %q, expected %q, %q or %q", role, RoleNode, RoleClient, RoleAdmin)
	}
	return nil
}

func newBaseConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
}

// verifyCertificate checks for client authentication, which the certificates of all roles permit.
func (m *keyMaterial) verifyCertificate(certificate *x509.Certificate) error {
	_, err := certificate.Verify(x509.VerifyOptions{
		Roots:     m.authorities,
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	return err
}
