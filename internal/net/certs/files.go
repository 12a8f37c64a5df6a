package certs

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// files is the content of one role's files in a certificate directory.
type files struct {
	authorities, chain, key file
}

type file struct {
	path, content string
}

// keyMaterial is files after parsing and verification.
type keyMaterial struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	expiry      Expiry
	// dialTokenKey is the hash of the first certificate in ca.crt.
	dialTokenKey [sha256.Size]byte
}

// Expiry holds the ends of the validity periods in a certificate's chain.
type Expiry struct {
	Leaf time.Time
	// Authority is the earliest end among the intermediate authorities and the one in ca.crt.
	Authority time.Time
}

func readFiles(directory, role string) (f files, err error) {
	f.authorities.path, _ = getPaths(directory, authorityName)
	f.chain.path, f.key.path = getPaths(directory, role)
	for _, file := range []*file{&f.authorities, &f.chain, &f.key} {
		content, err := os.ReadFile(file.path)
		if err != nil {
			return f, fmt.Errorf("load the certificates: %w", err)
		}
		// A concatenation of files can have a byte order mark before each block, which would hide that block.
		file.content = strings.ReplaceAll(string(content), "\uFEFF", "")
	}
	return f, nil
}

// commentPattern matches a line that begins with a comment character, which disables a PEM marker on purpose.
var commentPattern = regexp.MustCompile(`(?m)^[ \t]*(#|;|//).*`)

// checkCertificates returns an error if f has a certificate outside of comments that the PEM decoder or a certificate pool would silently skip.
func (f file) checkCertificates() error {
	const header = "-----BEGIN CERTIFICATE-----"
	if strings.Contains(f.content, strings.Join(strings.Split(header, ""), "\x00")) {
		return fmt.Errorf("%s has a certificate in UTF-16, expected ASCII or UTF-8", f.path)
	}
	count := 0
	for block, rest := pem.Decode([]byte(f.content)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" || len(block.Headers) > 0 {
			continue
		}
		count++
		if _, err := x509.ParseCertificate(block.Bytes); err != nil {
			return fmt.Errorf("parse certificate %d of %s: %w", count, f.path, err)
		}
	}
	if headerCount := strings.Count(commentPattern.ReplaceAllString(f.content, ""), header); count != headerCount {
		return fmt.Errorf("only %d of the %d certificates in %s are valid PEM; each BEGIN and END marker needs a line of its own", count, headerCount, f.path)
	}
	return nil
}

// parse applies every check that a peer will apply, because TLS does not tell a refused side the
// cause. host may be empty.
func (f files) parse(role, host string) (_ *keyMaterial, err error) {
	if err := cmp.Or(f.authorities.checkCertificates(), f.chain.checkCertificates()); err != nil {
		return nil, err
	}
	material := &keyMaterial{authorities: x509.NewCertPool()}
	if !material.authorities.AppendCertsFromPEM([]byte(f.authorities.content)) {
		return nil, fmt.Errorf("%s contains no PEM certificate", f.authorities.path)
	}
	firstAuthority, _ := pem.Decode([]byte(f.authorities.content))
	material.dialTokenKey = sha256.Sum256(firstAuthority.Bytes)
	if strings.Contains(f.key.content, "BEGIN ENCRYPTED") || strings.Contains(f.key.content, "Proc-Type: 4,ENCRYPTED") {
		return nil, fmt.Errorf("%s is encrypted, expected a key without a passphrase", f.key.path)
	}
	if material.certificate, err = tls.X509KeyPair([]byte(f.chain.content), []byte(f.key.content)); err != nil {
		return nil, fmt.Errorf("load %s, whose first certificate must be that of %s: %w", f.chain.path, f.key.path, err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(material.certificate.Certificate...))
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", f.chain.path, err)
	}
	if material.expiry, err = verifyOwnChain(chain, material.authorities, role, host); err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", f.chain.path, f.authorities.path, err)
	}
	return material, nil
}
