package clientcore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

const (
	discoveryPath = "/discovery"
	// discoveryGracePeriod is how long Discover waits for the other endpoints once one has answered.
	discoveryGracePeriod = 100 * time.Millisecond
	maxDiscoveryBytes    = 4 << 10
)

// Discover returns the sorted native addresses of the caches whose HTTP addresses (HOST:PORT) are
// endpoints. It fails only if none answers. nil credentials mean plaintext. It blocks, for at most
// rpc.DefaultTimeout, and is not part of the event loop code.
func Discover(ctx context.Context, endpoints []string, credentials *certs.Credentials) ([]string, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("no endpoint is configured")
	}
	for _, endpoint := range endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return nil, fmt.Errorf("endpoint %q is not HOST:PORT: %w", endpoint, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.DefaultTimeout)
	defer cancel()
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientConfig(), DisableKeepAlives: true}}
	scheme := "http"
	if credentials != nil {
		scheme = "https"
	}

	type result struct {
		address string
		err     error
	}
	results := make(chan result, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			address, err := fetchNativeAddress(ctx, httpClient, url.URL{Scheme: scheme, Host: endpoint, Path: discoveryPath})
			if err != nil {
				err = fmt.Errorf("discover the cache at %s: %w", endpoint, err)
			}
			results <- result{address, err}
		}()
	}
	var addresses []string
	var failures []error
	for range endpoints {
		if result := <-results; result.err != nil {
			failures = append(failures, result.err)
		} else if addresses = append(addresses, result.address); len(addresses) == 1 {
			time.AfterFunc(discoveryGracePeriod, cancel)
		}
	}
	if len(addresses) == 0 {
		return nil, errors.Join(failures...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses), nil
}

func fetchNativeAddress(ctx context.Context, httpClient *http.Client, location url.URL) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return "", err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDiscoveryBytes))
	if err != nil {
		return "", err
	}
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("GET %s returned %s: %.200q", discoveryPath, response.Status, body)
	}
	var document struct {
		Address string `json:"address"`
	}
	if err := json.Unmarshal(body, &document); err != nil || document.Address == "" {
		return "", fmt.Errorf("GET %s returned %.200q, expected a JSON object with an address", discoveryPath, body)
	}
	return document.Address, nil
}
