package clientcore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	discoveryPath = "/discovery"
	// discoveryGracePeriod is how long discovery waits for the other endpoints once one has a usable answer.
	discoveryGracePeriod = 500 * time.Millisecond
	maxDiscoveryBytes    = 4 << 10
)

var errEndpointUnavailable = errors.New("the cache is unavailable")

// Endpoints turns the HTTP addresses of some caches into native ones. Its methods block, and are not
// part of the event loop code.
type Endpoints struct {
	// Addresses have the form HOST:PORT.
	Addresses []string
	// Credentials is nil for plaintext.
	Credentials *certs.Credentials
	// ClusterID selects among the caches that answer. If it is 0, their majority does.
	ClusterID uint64
}

// Discover returns a Config with ClusterID, CacheAddresses and Rediscover set. It waits for slow and busy
// caches until the deadline of ctx, or for rpc.DefaultTimeout without one. The end of lifetime aborts the calls
// of Rediscover.
func (e Endpoints) Discover(ctx, lifetime context.Context) (Config, error) {
	if len(e.Addresses) == 0 {
		return Config{}, errors.New("no endpoint is configured")
	}
	for _, endpoint := range e.Addresses {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return Config{}, fmt.Errorf("endpoint %q is not HOST:PORT: %w", endpoint, err)
		}
	}
	clusterID, addresses, err := e.findCaches(ctx)
	if err != nil {
		return Config{}, err
	}
	e.ClusterID = clusterID
	return Config{ClusterID: clusterID, CacheAddresses: addresses, Rediscover: func() ([]string, error) {
		ctx, cancel := context.WithTimeout(lifetime, rpc.DefaultTimeout)
		defer cancel()
		_, addresses, err := e.findCaches(ctx)
		return addresses, err
	}}, nil
}

// findCaches returns the cluster and the sorted native addresses of its caches among the endpoints.
func (e Endpoints) findCaches(ctx context.Context) (clusterID uint64, addresses []string, err error) {
	votes, err := e.queryAllEndpoints(ctx)
	clusterID = cmp.Or(e.ClusterID, votes.FindMajority(0))
	switch {
	case len(votes) == 0:
		return 0, nil, err
	case clusterID == 0:
		return 0, nil, fmt.Errorf("no cluster has most of the endpoints: %v", votes)
	case len(votes[clusterID]) == 0:
		return 0, nil, errors.Join(fmt.Errorf("no endpoint belongs to cluster %s; found %v", event.FormatClusterID(clusterID), votes), err)
	}
	return clusterID, slices.Compact(slices.Sorted(slices.Values(votes[clusterID]))), nil
}

// queryAllEndpoints returns the native addresses by cluster, and the failures of the other endpoints.
func (e Endpoints) queryAllEndpoints(ctx context.Context) (votes rpc.ClusterIDVotes, failures error) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(rpc.DefaultTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	startGracePeriod := sync.OnceFunc(func() { time.AfterFunc(discoveryGracePeriod, cancel) })
	type result struct {
		cache discoveredCache
		err   error
	}
	results := make(chan result, len(e.Addresses))
	for _, endpoint := range e.Addresses {
		go func() {
			cache, err := e.queryEndpoint(ctx, endpoint)
			if err != nil {
				err = fmt.Errorf("discover the cache at %s: %w", endpoint, err)
			}
			results <- result{cache, err}
		}()
	}
	votes = rpc.ClusterIDVotes{}
	for range e.Addresses {
		result := <-results
		if result.err != nil {
			failures = errors.Join(failures, result.err)
			continue
		}
		if e.ClusterID == 0 || e.ClusterID == result.cache.clusterID {
			startGracePeriod()
		}
		votes.Add(result.cache.clusterID, result.cache.address)
	}
	return votes, failures
}

type discoveredCache struct {
	address   string
	clusterID uint64
}

// queryEndpoint waits for a cache that is starting or busy, until ctx ends.
func (e Endpoints) queryEndpoint(ctx context.Context, endpoint string) (discoveredCache, error) {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: e.Credentials.ClientConfig(), DisableKeepAlives: true}}
	location := url.URL{Scheme: "http", Host: endpoint, Path: discoveryPath}
	if e.Credentials != nil {
		location.Scheme = "https"
	}
	cache, err := fetchDiscovery(ctx, httpClient, location)
	for failureCount := 1; isTransient(err) && ctx.Err() == nil; failureCount++ {
		backoff, lastError := getBackoff(failureCount), err
		select {
		case <-time.After(backoff + rand.N(backoff)):
			cache, err = fetchDiscovery(ctx, httpClient, location)
		case <-ctx.Done():
		}
		if err != nil && ctx.Err() != nil {
			return cache, errors.Join(lastError, ctx.Err())
		}
	}
	return cache, err
}

// isTransient reports whether a running cache can cause err by being busy. It refuses requests beyond its
// limits, closes slow handshakes, and lets its accept queue overflow.
func isTransient(err error) bool {
	causes := []error{errEndpointUnavailable, io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, syscall.ECONNRESET, syscall.EPIPE, syscall.ETIMEDOUT}
	// net/http reports a close that precedes the request with an unexported error.
	isClosedEarly := err != nil && strings.HasSuffix(err.Error(), "http: server closed idle connection")
	return isClosedEarly || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

func fetchDiscovery(ctx context.Context, httpClient *http.Client, location url.URL) (cache discoveredCache, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return cache, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return cache, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDiscoveryBytes))
	switch {
	case err != nil:
		return cache, err
	case response.StatusCode == http.StatusServiceUnavailable, response.StatusCode == http.StatusTooManyRequests:
		return cache, fmt.Errorf("%w: %.200q", errEndpointUnavailable, body)
	case response.StatusCode != http.StatusOK:
		return cache, fmt.Errorf("GET %s returned %s: %.200q", discoveryPath, response.Status, body)
	}
	var document struct {
		Address   string `json:"address"`
		ClusterID string `json:"cluster_id"`
	}
	if err := json.Unmarshal(body, &document); err != nil || document.Address == "" {
		return cache, fmt.Errorf("GET %s returned %.200q, expected a JSON object with an address", discoveryPath, body)
	}
	if document.ClusterID == "" {
		return cache, fmt.Errorf("GET %s returned no cluster_id: the cache uses wire format version 1 and must be upgraded", discoveryPath)
	}
	cache.address = document.Address
	cache.clusterID, err = event.ParseClusterID(document.ClusterID)
	return cache, err
}
