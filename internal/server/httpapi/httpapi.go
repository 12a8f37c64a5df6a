// Package httpapi serves zephyr.v1.MetadataService over Connect, gRPC and gRPC-Web. It translates
// each call into the message that a native client would send, so both share all of the cache's code.
package httpapi

import (
	"compress/gzip"
	"encoding/json"
	"math"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/event"
)

// maxReflectionBytes is far above a request of gRPC reflection, which has one name. The response repeats it.
const maxReflectionBytes = 4 << 10

// Backend answers requests. *cache.Cache implements it.
type Backend interface {
	// SubmitAll takes ownership of requests, but not of their slice. It calls done exactly once with the index and the reply
	// of each, by about its timeout. done does not block, and a reply is valid only until it returns. A request whose range or
	// cell does not answer is passed to tryStall before its reply, and ends early if that returns false.
	SubmitAll(requests []*wire.Message, done func(index int, reply *wire.Message), tryStall admission.StallFunc)
	// Address returns the address of the native protocol.
	Address() string
	// GetClusterID returns 0 until the backend has found its cluster.
	GetClusterID() uint64
	// GetClusterVersion returns 0 until the backend has learned it.
	GetClusterVersion() clusterversion.Version
}

// Register adds MetadataService, gRPC reflection and /discovery to mux. Reflection also lists
// otherServices, the full names of services that the caller adds to mux itself.
func Register(mux *http.ServeMux, backend Backend, otherServices ...string) {
	// Most HTTP and gRPC libraries accept gzip by default, and Connect would then compress every
	// response, which costs more CPU than the rest of the call (journal/http-interfaces.md).
	withoutCompression := connect.WithCompressMinBytes(math.MaxInt)
	path, handler := zephyrv1connect.NewMetadataServiceHandler(service{backend: backend}, WithStrictInput(), withoutCompression,
		connect.WithReadMaxBytes(MaxBatchBytes), // LimitBodies applies the limit of each call.
		connect.WithInterceptors(connect.UnaryInterceptorFunc(interceptContextErrors), connect.UnaryInterceptorFunc(interceptLargeResponses)))
	mux.Handle(path, LimitBodies(handler))

	reflector := grpcreflect.NewStaticReflector(append([]string{zephyrv1connect.MetadataServiceName}, otherServices...)...)
	streamLimits := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxReflectionBytes), withoutCompression, connect.WithCodec(strictProtobufCodec{}),
		connect.WithCompression(gzipEncoding,
			func() connect.Decompressor { return &boundedGzipReader{limits: defaultLimits} }, func() connect.Compressor { return gzip.NewWriter(nil) }))
	mux.Handle(grpcreflect.NewHandlerV1(reflector, streamLimits))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, streamLimits))

	mux.HandleFunc("GET /discovery", func(writer http.ResponseWriter, _ *http.Request) {
		clusterID := backend.GetClusterID()
		if clusterID == 0 {
			http.Error(writer, errNoCluster.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		document := map[string]string{"address": backend.Address(), "cluster_id": event.FormatClusterID(clusterID)}
		_ = json.NewEncoder(writer).Encode(document) // fails only if the client is gone
	})
}
