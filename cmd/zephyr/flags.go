package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/base/bytesize"
	"github.com/zephyrline/zephyr/internal/base/cpuset"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/server/httpapi"
)

// byteSize is a flag value such as 4096, 512MiB or 1.5GB.
type byteSize int64

func (s *byteSize) Set(text string) error {
	byteCount, err := bytesize.Parse(text)
	*s = byteSize(byteCount)
	return err
}

func (s *byteSize) String() string { return strconv.FormatInt(int64(*s), 10) }
func (s *byteSize) Type() string   { return "size" }

// positiveCount is a flag value for a count whose 0 would otherwise select the default.
type positiveCount int

func (c *positiveCount) Set(text string) error {
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 {
		return errors.New("expected a positive integer")
	}
	*c = positiveCount(number)
	return nil
}

func (c *positiveCount) String() string { return strconv.Itoa(int(*c)) }
func (c *positiveCount) Type() string   { return "int" }

// cpuList is a flag value such as 0-7,16.
type cpuList []int

func (l *cpuList) Set(text string) (err error) {
	*l, err = cpuset.Parse(text)
	return err
}

func (l *cpuList) String() string { return cpuset.Format(*l) }
func (l *cpuList) Type() string   { return "list" }

// addClusterSizeFlags adds the node counts of a local cluster to command.
func addClusterSizeFlags(command *cobra.Command, options *localcluster.Options) {
	options.Cells, options.Stores, options.Witnesses = 1, 3, 3
	flags := command.Flags()
	flags.Var((*positiveCount)(&options.Cells), "cells", "number of cells")
	flags.Var((*positiveCount)(&options.Stores), "stores", "stores per cell, at least 3")
	flags.Var((*positiveCount)(&options.Witnesses), "witnesses", "witnesses per cell, at least 3")
	flags.Var((*positiveCount)(&options.Caches), "caches", "caches per cell in processes of their own (default: one in the process of each store)")
}

// endpointFlags are the flags of every command that calls a cache.
type endpointFlags struct {
	endpoint             string
	certificateDirectory string
	timeout              time.Duration
	isJSON               bool

	// The clients are set before the command runs.
	metadata zephyrv1connect.MetadataServiceClient
	admin    zephyrv1connect.AdminServiceClient
	// metadataWriter sends JSON. In protobuf, a cache of version 4 would ignore a field that it lacks, such as a condition.
	metadataWriter zephyrv1connect.MetadataServiceClient
}

// addEndpointFlags adds the flags to command, which needs a certificate of role under TLS.
func addEndpointFlags(command *cobra.Command, defaultTimeout time.Duration, role string) *endpointFlags {
	f := &endpointFlags{}
	flags := command.Flags()
	flags.StringVar(&f.endpoint, "endpoint", "127.0.0.1:7400", "`HOST:PORT` of any cache's HTTP port")
	flags.StringVar(&f.certificateDirectory, "certs-dir", "", "use TLS with the "+role+" certificate in `DIR`")
	clusterID := flags.String("cluster-id", "", "fail unless the endpoint belongs to the cluster with this `ID`")
	flags.DurationVar(&f.timeout, "timeout", defaultTimeout, "time limit of each request")
	flags.BoolVar(&f.isJSON, "json", false, "print JSON")
	command.PreRunE = func(*cobra.Command, []string) error {
		if f.timeout <= 0 {
			return newUsageError("--timeout is %v, expected a positive duration", f.timeout)
		}
		var options []connect.ClientOption
		if flags.Changed("cluster-id") {
			if parsed, _ := event.ParseClusterID(*clusterID); parsed == 0 {
				return newUsageError("--cluster-id is %q, expected the 16 hexadecimal digits that \"zephyr init\" prints", *clusterID)
			}
			options = append(options, withHeader(httpapi.ClusterIDHeader, *clusterID))
		}
		return f.createClients(role, options...)
	}
	return f
}

func (f *endpointFlags) createClients(role string, options ...connect.ClientOption) error {
	if _, _, err := net.SplitHostPort(f.endpoint); err != nil || strings.Contains(f.endpoint, "/") {
		return newUsageError("--endpoint is %q, expected HOST:PORT", f.endpoint)
	}
	httpClient, err := adminclient.NewHTTPClientForRole(f.certificateDirectory, role)
	if err != nil {
		return err
	}
	baseURL := adminclient.GetBaseURL(f.endpoint, f.certificateDirectory)
	f.metadata = zephyrv1connect.NewMetadataServiceClient(httpClient, baseURL, options...)
	f.metadataWriter = zephyrv1connect.NewMetadataServiceClient(httpClient, baseURL, append(options, connect.WithProtoJSON())...)
	f.admin = zephyrv1connect.NewAdminServiceClient(httpClient, baseURL, options...)
	return nil
}

func withHeader(name, value string) connect.ClientOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set(name, value)
			return next(ctx, request)
		}
	}))
}

// callEndpoint makes one call within the --timeout.
func callEndpoint[Request, Response any](ctx context.Context, f *endpointFlags,
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	response, err := method(ctx, connect.NewRequest(request))
	switch {
	case err == nil:
		return response.Msg, nil
	case errors.Is(err, syscall.ECONNREFUSED):
		return nil, fmt.Errorf("connection to %s refused; start a cluster with `zephyr dev`, or set --endpoint", f.endpoint)
	case connect.CodeOf(err) == connect.CodeUnimplemented && !connect.IsWireError(err):
		return nil, fmt.Errorf("%s does not have this call; check that --endpoint is the HTTP port of a cache that runs this release: %s", f.endpoint, err.Error())
	case connect.IsWireError(err) || ctx.Err() != nil:
		return nil, err
	default:
		return nil, fmt.Errorf("%s did not answer as a cache's HTTP port; check --endpoint and --certs-dir: %s", f.endpoint, err.Error())
	}
}

// parseObjectName splits BUCKET/KEY at the first slash.
func parseObjectName(name string) (bucket, key string, err error) {
	bucket, key, hasSlash := strings.Cut(name, "/")
	if !hasSlash {
		return "", "", newUsageError("the argument is %q, expected BUCKET/KEY", name)
	}
	if err := errors.Join(keys.ValidateBucket(bucket), keys.ValidateKey(key)); err != nil {
		return "", "", usageError{err}
	}
	return bucket, key, nil
}

// parseOptionalBucket parses the arguments [BUCKET]. It refuses an empty name, which in a request selects all buckets.
func parseOptionalBucket(arguments []string) (bucket string, _ error) {
	if len(arguments) == 0 {
		return "", nil
	}
	if err := keys.ValidateBucket(arguments[0]); err != nil {
		return "", usageError{err}
	}
	return arguments[0], nil
}

// parseOptionalPrefix is parseOptionalBucket for the arguments [BUCKET[/PREFIX]].
func parseOptionalPrefix(arguments []string) (bucket, prefix string, err error) {
	if len(arguments) > 0 {
		bucket, prefix, _ = strings.Cut(arguments[0], "/")
		bucket, err = parseOptionalBucket([]string{bucket})
	}
	return bucket, prefix, err
}

// newCommandGroup returns a command that only has subcommands.
func newCommandGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	var names []string
	for _, subcommand := range subcommands {
		group.AddCommand(subcommand)
		names = append(names, subcommand.Name())
	}
	group.RunE = func(*cobra.Command, []string) error {
		return newUsageError("expected the subcommand %s", strings.Join(names, " or "))
	}
	return group
}
