package certs

import (
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	authorityExtensions = "basicConstraints=critical,CA:TRUE\nkeyUsage=keyCertSign"
	clientExtensions    = "extendedKeyUsage=clientAuth"
	nodeExtensions      = "extendedKeyUsage=serverAuth,clientAuth\nsubjectAltName=DNS:*.zephyr.test"
	nodeHost            = "store-0.zephyr.test"
	ecdsaKey            = "ec -pkeyopt ec_paramgen_curve:P-384"
)

// externalPKI issues certificates with OpenSSL, under the chain root, policy, issuing.
type externalPKI struct {
	t         *testing.T
	directory string
}

func newExternalPKI(t *testing.T) externalPKI {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	p := externalPKI{t, t.TempDir()}
	p.issue("root", "", "/CN=root", "rsa:2048", 300, authorityExtensions)
	p.issue("policy", "root", "/CN=policy", ecdsaKey, 100, authorityExtensions)
	p.issue("issuing", "policy", "/CN=issuing", ecdsaKey, 200, authorityExtensions)
	return p
}

func (p externalPKI) runOpenSSL(format string, arguments ...any) {
	command := exec.Command("openssl", strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Dir = p.directory
	output, err := command.CombinedOutput()
	require.NoError(p.t, err, "%s", output)
}

// issue writes NAME.crt and NAME.key. An empty issuer means self-signed.
func (p externalPKI) issue(name, issuer, subject, keyType string, dayCount int, extensions string) {
	require.NoError(p.t, os.WriteFile(filepath.Join(p.directory, "extensions"), []byte(extensions), keyMode))
	p.runOpenSSL("req -new -nodes -newkey %s -keyout %s.key -subj %s -out request", keyType, name, subject)
	signer := fmt.Sprintf("-CA %s.crt -CAkey %[1]s.key -CAcreateserial", issuer)
	if issuer == "" {
		signer = fmt.Sprintf("-signkey %s.key", name)
	}
	p.runOpenSSL("x509 -req -in request %s -days %d -extfile extensions -out %s.crt", signer, dayCount, name)
}

// install returns a certificate directory with leaf.key. authorities and chain list the names of
// the certificates in ca.crt and ROLE.crt.
func (p externalPKI) install(role, authorities, chain string) string {
	directory := p.t.TempDir()
	concatenate := func(destination, names, extension string) {
		var content []byte
		for name := range strings.FieldsSeq(names) {
			part, err := os.ReadFile(filepath.Join(p.directory, name+extension))
			require.NoError(p.t, err)
			content = append(content, part...)
		}
		require.NoError(p.t, os.WriteFile(filepath.Join(directory, destination+extension), content, keyMode))
	}
	concatenate(authorityName, authorities, ".crt")
	concatenate(role, chain, ".crt")
	concatenate(role, "leaf", ".key")
	return directory
}

func TestCertificatesOfExternalPKIAreAccepted(t *testing.T) {
	p := newExternalPKI(t)
	for _, layout := range []struct {
		authorities, chain, keyType string
		authorityDayCount           int
	}{
		{"root", "leaf issuing policy", "rsa:2048", 100},
		{"root", "leaf issuing policy root", "ed25519", 100},
		{"issuing", "leaf", ecdsaKey, 200},
		{"root policy issuing", "leaf", ecdsaKey, 200},
	} {
		p.issue("leaf", "issuing", "/O=Example/OU=Storage/OU=node/CN=store", layout.keyType, 30, nodeExtensions)
		node, err := LoadNode(p.install(RoleNode, layout.authorities, layout.chain), nodeHost)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(30*24*time.Hour), node.GetExpiry().Leaf, time.Hour)
		require.WithinDuration(t, time.Now().UTC().AddDate(0, 0, layout.authorityDayCount), node.GetExpiry().Authority, time.Hour)

		for name, expected := range rolesByName {
			p.issue("leaf", "issuing", "/OU="+name+"/OU=Storage", layout.keyType, 30, "basicConstraints=CA:FALSE")
			peer := loadCredentials(t, p.install(name, layout.authorities, layout.chain), name)
			role, err := runHandshake(t, node.ServerConfig(), peer.ClientConfig(), nodeHost)
			require.NoError(t, err)
			require.Equal(t, expected, role)
		}
	}
}

func TestLoadNamesWhatCertificateLacks(t *testing.T) {
	p := newExternalPKI(t)
	const fullChain = "leaf issuing policy"
	for _, test := range []struct{ expected, subject, extensions, chain string }{
		{`(OU) are ["Storage"], expected the role`, "/OU=Storage", nodeExtensions, fullChain},
		{"expected only one role", "/OU=node/OU=admin", nodeExtensions, fullChain},
		{"lacks serverAuth", "/OU=node", clientExtensions, fullChain},
		{"lacks clientAuth", "/OU=node", "extendedKeyUsage=serverAuth", fullChain},
		{`advertised host "` + nodeHost, "/OU=node/CN=" + nodeHost, "extendedKeyUsage=serverAuth,clientAuth", fullChain},
		{`ends at the issuer "CN=policy"`, "/OU=node", nodeExtensions, "leaf issuing"},
		{"whose first certificate must be", "/OU=node", nodeExtensions, "policy issuing leaf"},
	} {
		p.issue("leaf", "issuing", test.subject, ecdsaKey, 30, test.extensions)
		_, err := LoadNode(p.install(RoleNode, "root", test.chain), nodeHost)
		require.ErrorContains(t, err, test.expected)
		require.ErrorContains(t, err, "node.crt")
	}

	p.runOpenSSL("pkey -in leaf.key -aes256 -passout pass:secret -out encrypted.key")
	require.NoError(t, os.Rename(filepath.Join(p.directory, "encrypted.key"), filepath.Join(p.directory, "leaf.key")))
	_, err := LoadNode(p.install(RoleNode, "root", fullChain), nodeHost)
	require.ErrorContains(t, err, "node.key is encrypted")
}

func TestServerNamesWhyItRefusesClient(t *testing.T) {
	p := newExternalPKI(t)
	p.issue("leaf", "issuing", "/OU=node", ecdsaKey, 30, nodeExtensions)
	node := loadCredentials(t, p.install(RoleNode, "issuing", "leaf"), RoleNode)
	p.issue("sibling", "policy", "/CN=sibling", ecdsaKey, 200, authorityExtensions)
	p.issue("tenant", "issuing", "/OU=client/CN=tenant", ecdsaKey, 30, "basicConstraints=CA:FALSE")
	for _, test := range []struct{ expected, issuer, subject, extensions string }{
		{"expected the role", "issuing", "/OU=Storage", clientExtensions},
		{"lacks clientAuth", "issuing", "/OU=admin", "extendedKeyUsage=serverAuth"},
		{"unknown authority", "sibling", "/OU=admin", clientExtensions},
		{"cannot sign this kind of certificate", "tenant", "/OU=admin", clientExtensions},
	} {
		p.issue("leaf", test.issuer, test.subject+"/CN=caller", ecdsaKey, 30, test.extensions)
		certificate, err := tls.LoadX509KeyPair(getPaths(p.install(RoleAdmin, "root", "leaf "+test.issuer+" policy root"), RoleAdmin))
		require.NoError(t, err)
		for _, server := range []*tls.Config{node.ServerConfig(), node.AnonymousServerConfig()} {
			config := node.ClientConfig()
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
			_, err = runHandshake(t, server, config, nodeHost)
			require.ErrorContains(t, err, test.expected)
			require.ErrorContains(t, err, "CN=caller")
		}
	}
}
