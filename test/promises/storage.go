package promises

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"time"

	"github.com/zephyrline/zephyr/internal/localcluster"
)

const storageSampleInterval = 2 * time.Second

// storageMetrics must each be positive on some store. Otherwise the run has read only memtables.
var storageMetrics = []string{"compacted_bytes_total", "table_index_bytes"}

// sampleStorage counts the scrapes of a store in which each of storageMetrics is positive, until ctx
// ends. A store that is down or paused is skipped.
func (e *environment) sampleStorage(ctx context.Context) {
	for ; ctx.Err() == nil; sleepFor(ctx, storageSampleInterval) {
		for _, node := range e.cluster.Nodes() {
			if node.Role != localcluster.RoleStore {
				continue
			}
			text := e.scrapeMetrics(ctx, node)
			for _, name := range storageMetrics {
				if regexp.MustCompile(`(?m)^zephyr_store_` + name + ` [1-9]`).Match(text) {
					e.report.addCount(groupProbes, "scrapes with "+name, 1)
				}
			}
		}
	}
}

// scrapeMetrics returns nil if node does not answer.
func (e *environment) scrapeMetrics(ctx context.Context, node localcluster.Node) []byte {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddress+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := e.httpClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return text
}
