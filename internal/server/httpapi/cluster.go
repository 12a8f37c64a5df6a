package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/unary"
)

// ClusterIDHeader is the optional request header that names the only cluster that may serve the request.
const ClusterIDHeader = "Zephyr-Cluster-Id"

// RequireCluster refuses the requests whose ClusterIDHeader does not name the cluster of backend.
func RequireCluster(backend Backend, next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for _, value := range request.Header.Values(ClusterIDHeader) {
			if err := validateClusterID(backend, value); err != nil {
				_ = errorWriter.Write(writer, request, err) // fails only if the client is gone
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// namesOtherCluster reports whether RequireCluster would refuse a request with headers.
func namesOtherCluster(backend Backend, headers []unary.Field) bool {
	return slices.ContainsFunc(headers, func(header unary.Field) bool {
		return strings.EqualFold(header.Name, ClusterIDHeader) && validateClusterID(backend, header.Value) != nil
	})
}

// validateClusterID answers unavailable to a mismatch, because a retry may reach the right cluster.
func validateClusterID(backend Backend, text string) error {
	expected, _ := event.ParseClusterID(text)
	switch actual := backend.GetClusterID(); {
	case expected == 0:
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s is %.32q, expected 16 hexadecimal digits", ClusterIDHeader, text))
	case actual == 0:
		return connect.NewError(connect.CodeUnavailable, errNoCluster)
	case actual != expected:
		return connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("the cache belongs to cluster %s, and the request is for cluster %s", event.FormatClusterID(actual), text))
	}
	return nil
}

var errNoCluster = errors.New("the cache has not found its cluster yet")
