package node

import (
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zephyrline/zephyr/internal/net/certs"
)

// loadCertificates leaves n.credentials nil without TLS.
func (n *node) loadCertificates() (err error) {
	if n.config.CertificateDirectory == "" {
		return nil
	}
	host, _, _ := net.SplitHostPort(n.description.Address) // Config.Validate has checked the address.
	if n.config.isProxy() {
		n.credentials, err = certs.Load(n.config.CertificateDirectory, certs.RoleProxy)
	} else {
		n.credentials, err = certs.LoadNode(n.config.CertificateDirectory, host)
	}
	if err != nil {
		return err
	}
	for label, getExpiry := range map[string]func() time.Time{
		"node":      func() time.Time { return n.credentials.GetExpiry().Leaf },
		"authority": func() time.Time { return n.credentials.GetExpiry().Authority },
	} {
		n.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "zephyr_certificate_expiry_timestamp_seconds", ConstLabels: prometheus.Labels{"certificate": label},
			Help: "When the node's certificate, or the first of the authorities in its chain, expires.",
		}, func() float64 { return float64(getExpiry().Unix()) }))
	}
	return nil
}

func (n *node) reloadCertificates() {
	if n.credentials == nil {
		return
	}
	if err := n.credentials.Reload(); err != nil {
		n.logger.Error("cannot reload the certificates; the previous ones stay in use", "error", err)
		return
	}
	n.logger.Info("reloaded the certificates")
}

func (n *node) reloadChangedCertificates() {
	if n.credentials != nil && n.credentials.HasChangedFiles() {
		n.reloadCertificates()
	}
}
