package node

import (
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

var errNoCertificate = errors.New("a client certificate is required for all paths but " +
	adminclient.HealthPath + " and " + adminclient.ReadinessPath)

// restrictAnonymous serves only the probes to a TLS client without a certificate, such as a kubelet,
// and passes all other clients to next.
func (n *node) restrictAnonymous(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS == nil || len(request.TLS.PeerCertificates) > 0 {
			next.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Connection", "close")
		switch request.URL.Path {
		case adminclient.HealthPath:
			handleHealth(writer, request)
		case adminclient.ReadinessPath:
			n.handleReadiness(writer, request)
		default:
			// The write fails only if the peer is gone.
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnauthenticated, errNoCertificate))
		}
	})
}
