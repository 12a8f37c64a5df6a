// Package gateway serves a catalog over the S3 protocol. versitygw parses the requests, verifies
// their signatures and encodes the responses; this package is its storage backend.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"net"
	"reflect"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3response"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

const (
	maxConnections = 4096
	maxKeyBytes    = 1024
	// defaultIdleTimeout is that of S3.
	defaultIdleTimeout = 20 * time.Second
)

// Config configures Serve. Every field but IdleTimeout is required.
type Config struct {
	// Address is the HOST:PORT to listen on.
	Address string
	Region  string
	// AccessKey and SecretKey are the credentials of the only account.
	AccessKey, SecretKey string
	// IdleTimeout ends a request whose body has stalled, and lets new connections displace a response that has.
	IdleTimeout time.Duration
	// OnListen receives the bound address.
	OnListen func(net.Addr)
}

// Serve answers S3 requests until ctx is canceled, and then finishes those in progress.
func Serve(ctx context.Context, objects *catalog.Catalog, config Config) error {
	if config.AccessKey == "" || config.SecretKey == "" {
		return errors.New("AccessKey and SecretKey must not be empty")
	}
	conns, err := newConnSet(cmp.Or(config.IdleTimeout, defaultIdleTimeout))
	if err != nil {
		return err
	}
	isListening := make(chan struct{})
	root := middlewares.RootUserConfig{Access: config.AccessKey, Secret: config.SecretKey}
	accounts := auth.NewIAMServiceSingle(auth.Account{Access: config.AccessKey, Secret: config.SecretKey, Role: auth.RoleAdmin})
	storage := &s3Backend{catalog: objects, region: config.Region, owner: s3response.Owner{ID: config.AccessKey, DisplayName: config.AccessKey}}
	server, err := s3api.New(
		storage, root, config.Region, accounts,
		nil, nil, nil, nil, // No audit logs, event sender or metrics.
		s3api.WithMiddleware("/", protectConnection),
		s3api.WithMiddleware("/", controllers.WrapMiddleware(rejectAbandoned, nil, nil)),
		s3api.WithMiddleware("/", controllers.WrapMiddleware(validateRequest, nil, nil)),
		s3api.WithMiddleware("/", (&requestSlots{usedCountsByBucket: map[string]int{}}).holdSlot),
		s3api.WithMiddleware("/", controllers.WrapMiddleware(guardPayload, nil, nil)),
		s3api.WithMiddleware("/", keepClientWaiting),
		s3api.WithMiddleware("/", middlewares.SetDefaultValues(root, config.Region, false)),
		s3api.WithMiddleware("/", storage.newControllerMiddleware(root, accounts)),
		s3api.WithWrapListener(func(listener net.Listener) net.Listener { return &evictingListener{listener, conns} }),
		s3api.WithQuiet(),
		s3api.WithKeepAlive(),
		// The server also counts the evicted connections whose goroutines have not ended yet. requestSlots limits the requests.
		s3api.WithConcurrencyLimiter(2*maxConnections, 2*maxConnections),
		s3api.WithMpMaxParts(catalog.MaxPartCount),
		s3api.WithOnListenAddrs(func(addresses []net.Addr) {
			config.OnListen(addresses[0])
			close(isListening)
		}),
	)
	if err != nil {
		return err
	}
	// versitygw exports neither its HTTP server nor these settings of it.
	httpServer := (*fiber.App)(reflect.ValueOf(server).Elem().FieldByName("app").UnsafePointer()).Server()
	reportTruncatedBodies(httpServer)
	// This flushes each response before the next pipelined request, whose earlyResponse would overtake it.
	httpServer.ReduceMemoryUsage = true
	result := make(chan error, 1)
	go func() { result <- server.ServeMultiPort([]string{config.Address}) }()
	// ShutDown has no effect before the server listens.
	for _, event := range []<-chan struct{}{isListening, ctx.Done()} {
		select {
		case err := <-result:
			return err
		case <-event:
		}
	}
	return server.ShutDown()
}

// s3Backend translates between S3 and a catalog. It gets only the requests that validateRequest admits.
type s3Backend struct {
	backend.BackendUnsupported
	catalog *catalog.Catalog
	region  string
	// owner is the only account.
	owner s3response.Owner
}

func (*s3Backend) String() string { return "Zephyr" }

// StoresDotSegmentKeys admits keys such as "a/../b": a key is never a path.
func (*s3Backend) StoresDotSegmentKeys() bool { return true }

func (*s3Backend) ValidateUploadID(id string) error { return backend.ValidateUUIDUploadID(id) }
