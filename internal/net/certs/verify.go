package certs

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

var usageNames = map[x509.ExtKeyUsage]string{x509.ExtKeyUsageClientAuth: "clientAuth", x509.ExtKeyUsageServerAuth: "serverAuth"}

// verifyClient checks the chain that a client has sent, leaf first.
func verifyClient(chain []*x509.Certificate, authorities *x509.CertPool) error {
	_, err := verifyChain(chain, authorities, x509.ExtKeyUsageClientAuth)
	if err == nil {
		_, err = findRole(chain[0])
	}
	if err != nil {
		return fmt.Errorf("verify the client certificate %q: %w", chain[0].Subject, err)
	}
	return nil
}

// verifyOwnChain checks that chain can act in role and, unless host is empty, serve that host.
func verifyOwnChain(chain []*x509.Certificate, authorities *x509.CertPool, role, host string) (Expiry, error) {
	leaf := chain[0]
	if err := requireRole(leaf, role); err != nil {
		return Expiry{}, err
	}
	paths, err := verifyChain(chain, authorities, x509.ExtKeyUsageClientAuth)
	if err == nil && IsServerRole(role) {
		_, err = verifyChain(chain, authorities, x509.ExtKeyUsageServerAuth)
	}
	if err != nil {
		return Expiry{}, err
	}
	if host != "" && leaf.VerifyHostname(host) != nil {
		return Expiry{}, fmt.Errorf("the subject alternative names are %q and %q, expected one for the advertised host %q",
			leaf.DNSNames, leaf.IPAddresses, host)
	}
	// A certificate with several paths, as during the renewal of an authority, lasts as long as its best one.
	expiry := Expiry{Leaf: leaf.NotAfter}
	for _, path := range paths {
		if end := getEarliestExpiry(path[min(1, len(path)-1):]); end.After(expiry.Authority) {
			expiry.Authority = end
		}
	}
	return expiry, nil
}

func getEarliestExpiry(certificates []*x509.Certificate) time.Time {
	return slices.MinFunc(certificates, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) }).NotAfter
}

// verifyChain returns the paths from the first certificate of chain to one of authorities.
func verifyChain(chain []*x509.Certificate, authorities *x509.CertPool, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	paths, err := chain[0].Verify(options)
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	switch {
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return nil, fmt.Errorf("%w: the chain ends at the issuer %q; intermediate authorities must follow the certificate in its file",
			err, chain[len(chain)-1].Issuer)
	case isInvalid && invalid.Reason == x509.IncompatibleUsage:
		return nil, fmt.Errorf("the extended key usage of the certificate or of an authority lacks %s", usageNames[usage])
	case isInvalid:
		return nil, fmt.Errorf("%q: %w", invalid.Cert.Subject, err)
	}
	return paths, err
}

// findRole returns the one organizational unit of certificate that is a role. It ignores all others.
func findRole(certificate *x509.Certificate) (string, error) {
	var role string
	units := certificate.Subject.OrganizationalUnit
	for _, unit := range units {
		if rolesByName[unit] == 0 {
			continue
		}
		if role != "" {
			return "", fmt.Errorf("the subject's organizational units (OU) are %q, expected only one role among them", units)
		}
		role = unit
	}
	if role == "" {
		return "", fmt.Errorf("the subject's organizational units (OU) are %q, expected the role %q, %q or %q among them",
			units, RoleNode, RoleClient, RoleAdmin)
	}
	return role, nil
}

func requireRole(certificate *x509.Certificate, expected string) error {
	role, err := findRole(certificate)
	if expected == RoleProxy && role == RoleClient && slices.Contains(certificate.Subject.OrganizationalUnit, RoleProxy) {
		return nil
	}
	if err == nil && role != expected {
		return fmt.Errorf("the certificate has role %q, expected %q", role, expected)
	}
	return err
}
