// Package certs issues and loads the certificates for mutual TLS.
//
// A certificate directory holds ca.crt and, for each role, ROLE.crt and ROLE.key. The role is an
// organizational unit of the certificate's subject. ROLE.crt may continue with intermediate
// authorities. Only the directory that issues certificates needs ca.key.
package certs

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	authorityName     = "ca"
	authorityLifetime = 10 * 365 * 24 * time.Hour
	leafLifetime      = 2 * 365 * 24 * time.Hour
	// maxClockSkew is how far a certificate is backdated.
	maxClockSkew = 24 * time.Hour

	certificateMode = 0o644
	keyMode         = 0o600
	directoryMode   = 0o700
)

// ErrAuthorityExists is returned by CreateAuthority for a directory that already has an authority.
var ErrAuthorityExists = errors.New("a certificate authority already exists")

// CreateAuthority writes ca.crt and ca.key to directory. It never overwrites either file.
func CreateAuthority(directory string) error {
	certificatePath, keyPath := getPaths(directory, authorityName)
	for _, path := range []string{certificatePath, keyPath} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%w: %s", ErrAuthorityExists, path)
		}
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Zephyr certificate authority"},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	certificate, key, err := createKeyPair(template, nil)
	if err != nil {
		return err
	}
	// Unlike a rename, a link fails if a concurrent call has created the file.
	if err := writeFile(keyPath, key, keyMode, os.Link); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w: %s", ErrAuthorityExists, keyPath)
	} else if err != nil {
		return err
	}
	return writeFile(certificatePath, certificate, certificateMode, os.Link)
}

// Issue writes ROLE.crt and ROLE.key to directory, signed by the authority in it, and replaces an
// earlier pair. A node or proxy certificate is valid for hosts (DNS names or IP addresses) and for loopback.
func Issue(directory, role string, hosts ...string) error {
	return IssueInto(directory, directory, role, hosts...)
}

// IssueInto is like Issue, but writes the pair to outputDirectory, with a copy of ca.crt unless
// that directory already has one.
func IssueInto(authorityDirectory, outputDirectory, role string, hosts ...string) error {
	template, err := newLeafTemplate(role, hosts)
	if err != nil {
		return err
	}
	authority, err := tls.LoadX509KeyPair(getPaths(authorityDirectory, authorityName))
	if err != nil {
		return fmt.Errorf("load the certificate authority in %s: %w", authorityDirectory, err)
	}
	certificate, key, err := createKeyPair(template, &authority)
	if err != nil {
		return err
	}
	if err := copyAuthority(authority.Leaf, outputDirectory); err != nil {
		return err
	}
	certificatePath, keyPath := getPaths(outputDirectory, role)
	if err := writeFile(keyPath, key, keyMode, os.Rename); err != nil {
		return err
	}
	return writeFile(certificatePath, certificate, certificateMode, os.Rename)
}

// copyAuthority writes ca.crt to directory, or checks that the existing file includes authority.
func copyAuthority(authority *x509.Certificate, directory string) error {
	path, _ := getPaths(directory, authorityName)
	remaining, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return writeFile(path, encodeCertificate(authority.Raw), certificateMode, os.Link)
	} else if err != nil {
		return err
	}
	for {
		var block *pem.Block
		if block, remaining = pem.Decode(remaining); block == nil {
			return fmt.Errorf("%s does not contain the issuing certificate authority", path)
		} else if bytes.Equal(block.Bytes, authority.Raw) {
			return nil
		}
	}
}

func newLeafTemplate(role string, hosts []string) (*x509.Certificate, error) {
	if err := validateRole(role); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Zephyr " + role, OrganizationalUnit: []string{role}},
		NotAfter:    time.Now().Add(leafLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == RoleProxy {
		template.Subject.OrganizationalUnit = []string{RoleClient, RoleProxy}
	}
	if !IsServerRole(role) {
		if len(hosts) > 0 {
			return nil, fmt.Errorf("hosts %q are valid only for role %q or %q, not %q", hosts, RoleNode, RoleProxy, role)
		}
		return template, nil
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range slices.Concat(hosts, []string{"localhost", "127.0.0.1", "::1"}) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return nil, fmt.Errorf("host %q must be a DNS name or an IP address, without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template, nil
}

// createKeyPair returns a new certificate and key as PEM. A nil issuer means self-signed.
func createKeyPair(template *x509.Certificate, issuer *tls.Certificate) (certificate, key []byte, err error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, fmt.Errorf("generate a key: %w", err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	template.NotBefore = time.Now().Add(-maxClockSkew)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, privateKey.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, nil, fmt.Errorf("sign a certificate: %w", err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, nil, fmt.Errorf("encode a key: %w", err)
	}
	return encodeCertificate(certificateDER), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func getPaths(directory, name string) (certificatePath, keyPath string) {
	return filepath.Join(directory, name+".crt"), filepath.Join(directory, name+".key")
}

// writeFile writes data to a temporary file, and gives it its name with publish.
func writeFile(path string, data []byte, mode fs.FileMode, publish func(from, to string) error) error {
	if err := os.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	_, err = file.Write(data)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return publish(file.Name(), path)
}
