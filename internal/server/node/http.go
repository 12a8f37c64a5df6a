package node

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/transport"
	"github.com/zephyrline/zephyr/internal/net/unary"
	"github.com/zephyrline/zephyr/internal/server/httpapi"
)

const (
	readHeaderTimeout = 10 * time.Second
	readTimeout       = time.Minute
	// writeTimeout covers the slowest call, the verification of a full range.
	writeTimeout     = 10 * time.Minute
	idleTimeout      = 2 * time.Minute
	readinessTimeout = time.Second
	maxHeaderBytes   = 16 << 10
	maxPartitionSize = 1 << 20
	// meanConnectionAge applies while a load balancer polls /readyz. Without one, a new connection would reach the same node.
	meanConnectionAge = time.Minute
)

func (n *node) startHTTPServer() {
	n.registerRoutes()
	// httpapi.DirectHandler must decline every call that this chain could refuse.
	handler := restrictToAdmin(n.adminRoutes, n.routes)
	if n.apiBackend != nil {
		handler = httpapi.RequireCluster(n.apiBackend, handler)
	}
	handler = http.NewCrossOriginProtection().Handler(n.requireAllowedHost(handler))

	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(n.credentials == nil)
	server := &http.Server{
		Handler: n.restrictAnonymous(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(adminclient.AddressHeader, n.description.Address)
			if n.isDraining.Load() && request.ProtoMajor == 1 {
				// The client's next connection goes to another node. The close of an idle one would race with a request.
				writer.Header().Set("Connection", "close")
			}
			handler.ServeHTTP(writer, request)
		})),
		Protocols:         &protocols,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          newHTTPErrorLog(n.logger),
	}
	n.httpServer = httpapi.NewServer(server, &httpapi.DirectHandler{
		Backend: n.apiBackend,
		// While the node drains, all calls go to server.Handler, which ends their connections.
		IsHostAllowed: func(host string) bool { return !n.isDraining.Load() && n.isHostAllowed(host) },
		Headers:       []unary.Field{{Name: strings.ToLower(adminclient.AddressHeader), Value: n.description.Address}},
	}, n.budgets.clients, adminclient.HealthPath, adminclient.ReadinessPath)
	listener := httpapi.NewListener(n.httpListener.(*net.TCPListener), n.budgets.httpHandshakes, httpapi.AgeLimit{
		MeanAge: meanConnectionAge, IsEnforced: func() bool { return n.process.getShutdownDelay() > 0 },
	})
	if n.credentials != nil {
		config := n.credentials.AnonymousServerConfig()
		config.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(listener, config)
	}
	go func() {
		if err := n.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.process.reportFatal(fmt.Errorf("serve HTTP: %w", err))
		}
	}()
}

func (n *node) registerRoutes() {
	n.routes.Handle("GET "+adminclient.MetricsPath, httpapi.SerializeRendering(http.HandlerFunc(n.handleMetrics)))
	n.routes.HandleFunc("GET "+adminclient.HealthPath, handleHealth)
	n.routes.HandleFunc("GET "+adminclient.ReadinessPath, n.handleReadiness)

	n.adminRoutes.Handle("/debug/pprof/", httpapi.SerializeRendering(http.HandlerFunc(pprof.Index)))
	n.adminRoutes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	n.adminRoutes.Handle("/debug/pprof/symbol", httpapi.SerializeRendering(http.HandlerFunc(pprof.Symbol)))
	n.adminRoutes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	if n.faults != nil {
		n.adminRoutes.HandleFunc("PUT "+adminclient.PartitionPath, n.handlePartition)
		n.adminRoutes.HandleFunc("PUT "+adminclient.SyncDelayPath, n.handleSyncDelay)
	}
}

func (n *node) handleMetrics(writer http.ResponseWriter, request *http.Request) {
	gatherers := prometheus.Gatherers{n.metrics}
	if storeMetrics := n.storeMetrics.Load(); storeMetrics != nil {
		gatherers = append(gatherers, storeMetrics)
	}
	promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
}

func handleHealth(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") }

func (n *node) handleReadiness(writer http.ResponseWriter, request *http.Request) {
	// A load balancer sends requests only to a cache, but may check the store in its process, as Kubernetes does.
	if slices.ContainsFunc(n.process.nodes, func(other *node) bool { return other.apiBackend != nil }) {
		n.healthChecks.recordCheck(request, time.Now())
	}
	ctx, cancel := context.WithTimeout(request.Context(), readinessTimeout)
	defer cancel()
	var isReady bool
	err := n.waitOnLoop(ctx, func(done func()) {
		isReady = n.service.IsReady()
		done()
	})
	switch {
	case n.isDraining.Load():
		http.Error(writer, "not ready: shutting down", http.StatusServiceUnavailable)
	case err != nil:
		http.Error(writer, "not ready: the event loop is busy", http.StatusServiceUnavailable)
	case !isReady:
		http.Error(writer, "not ready: waiting for the cell's controller or for the disk", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(writer, "ready")
	}
}

func (n *node) handlePartition(writer http.ResponseWriter, request *http.Request) {
	var partition transport.Partition
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxPartitionSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&partition); err != nil {
		http.Error(writer, "invalid partition: "+err.Error(), http.StatusBadRequest)
		return
	}
	n.faults.Set(partition)
	n.logger.Warn("fault injection: set the partition", "drop_inbound", partition.DropInbound, "drop_outbound", partition.DropOutbound)
}

// restrictToAdmin serves the requests that match adminRoutes only to the admin role, and passes
// all others to next. A plaintext connection has every role.
func restrictToAdmin(adminRoutes *http.ServeMux, next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch _, pattern := adminRoutes.Handler(request); {
		case pattern == "":
			next.ServeHTTP(writer, request)
		case request.TLS == nil || certs.GetRole(*request.TLS)&event.RoleAdmin != 0:
			adminRoutes.ServeHTTP(writer, request)
		default:
			// The write fails only if the peer is gone.
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodePermissionDenied,
				fmt.Errorf("%s needs a certificate with the admin role", pattern)))
		}
	})
}

// isHostAllowed defeats DNS rebinding: a web page can point its own name at 127.0.0.1, and
// the browser then treats this port as the page's origin, but still sends that name as Host.
func (n *node) isHostAllowed(host string) bool {
	return !n.config.isLoopbackOnly() || isLoopback((&url.URL{Host: host}).Hostname())
}

func (n *node) requireAllowedHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !n.isHostAllowed(request.Host) {
			http.Error(writer, fmt.Sprintf("Host is %q; without TLS it must be localhost or a loopback address", request.Host),
				http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
