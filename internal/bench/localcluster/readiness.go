package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
)

const (
	pollInterval   = 25 * time.Millisecond
	requestTimeout = 5 * time.Second
)

// WaitUntilReady returns once the named node answers /readyz with success.
func (c *Cluster) WaitUntilReady(ctx context.Context, name string) error {
	return c.waitUntilOK(ctx, name, adminclient.ReadinessPath)
}

// WaitUntilServing returns once every node is ready and every range has a leader and witnesses.
// All nodes must be running.
func (c *Cluster) WaitUntilServing(ctx context.Context) error {
	nodes := c.Nodes()
	var cache Node
	cellCount := 0
	for _, node := range nodes {
		if err := c.WaitUntilReady(ctx, node.Name); err != nil {
			return err
		}
		if node.Role == RoleCache && cache.Name == "" {
			cache = node
		}
		cellCount = max(cellCount, node.Cell)
	}
	admin := zephyrv1connect.NewAdminServiceClient(c.httpClient, c.getURL(cache, ""))
	return c.pollNode(ctx, cache.Name, func(ctx context.Context, _ Node) error {
		response, err := admin.GetStatus(ctx, connect.NewRequest(&zephyrv1.GetStatusRequest{}))
		if err != nil {
			return err
		}
		return checkServing(response.Msg.Cells, cellCount)
	})
}

func checkServing(cells []*zephyrv1.CellStatus, expectedCellCount int) error {
	if len(cells) < expectedCellCount {
		return fmt.Errorf("%d of %d cells have registered", len(cells), expectedCellCount)
	}
	var rangeCount uint32
	for _, cell := range cells {
		if cell.Error != "" {
			return fmt.Errorf("cell %d: %s", cell.Cell, cell.Error)
		}
		if cell.LeaderlessRangeCount > 0 || cell.UnderWitnessedRangeCount > 0 {
			return fmt.Errorf("cell %d has %d ranges without a leader and %d with too few witnesses",
				cell.Cell, cell.LeaderlessRangeCount, cell.UnderWitnessedRangeCount)
		}
		rangeCount += cell.RangeCount
	}
	if rangeCount == 0 {
		return errors.New("no range has been reported")
	}
	return nil
}

func (c *Cluster) waitUntilOK(ctx context.Context, name, path string) error {
	return c.pollNode(ctx, name, func(ctx context.Context, node Node) error {
		return c.sendRequest(ctx, http.MethodGet, node, path, nil)
	})
}

// pollNode repeats check until it succeeds, the named node exits or ctx ends.
func (c *Cluster) pollNode(ctx context.Context, name string, check func(context.Context, Node) error) error {
	m, err := c.copyMember(name)
	if err != nil {
		return err
	}
	// The exit of the process also cancels a request, which another program may have accepted.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-m.process.exited:
			cancel()
		case <-ctx.Done():
		}
	}()
	var lastError error
	for {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, requestTimeout)
		err := check(attemptContext, m.Node)
		cancelAttempt()
		switch {
		case !m.process.isRunning():
			return m.process.getExitError()
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("wait for %s (see %s): %w", name, m.process.logPath, errors.Join(ctx.Err(), lastError))
		}
		lastError = err
		time.Sleep(pollInterval)
	}
}

// sendRequest returns an error unless node answers with 200 OK.
func (c *Cluster) sendRequest(ctx context.Context, method string, node Node, path string, body io.Reader) error {
	request, err := http.NewRequestWithContext(ctx, method, c.getURL(node, path), body)
	if err != nil {
		return err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, 1024))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s on %s: %s: %s", method, path, node.Name, response.Status, strings.TrimSpace(string(content)))
	}
	// Another program may own the port, in which case the node is about to exit.
	if err == nil && response.Header.Get(adminclient.AddressHeader) != node.Address {
		err = fmt.Errorf("%s belongs to another program than %s", node.HTTPAddress, node.Name)
	}
	return err
}

func (c *Cluster) getURL(node Node, path string) string {
	return adminclient.GetBaseURL(node.HTTPAddress, c.CertificateDirectory()) + path
}
