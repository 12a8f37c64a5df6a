package promises

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

const scrapeInterval = 2 * time.Second

// requiredMetrics must each be positive on some node of their role. Otherwise the run has read only
// memtables, has used only TCP, or has made no local read.
var requiredMetrics = map[string][]string{
	localcluster.RoleStore: {"store_flushed_bytes_total", "store_compacted_bytes_total", "store_file_reads_total"},
	localcluster.RoleCache: {"transport_sent_datagrams_total", "cache_local_reads_total"},
}

// sampleMetrics counts the scrapes in which each of requiredMetrics is positive, until ctx ends. A
// node that is down or paused is skipped.
func (e *environment) sampleMetrics(ctx context.Context) {
	for ; ctx.Err() == nil; sleepFor(ctx, scrapeInterval) {
		for _, node := range e.cluster.Nodes() {
			if requiredMetrics[node.Role] == nil {
				continue
			}
			text := e.scrapeMetrics(ctx, node)
			for _, name := range requiredMetrics[node.Role] {
				if regexp.MustCompile(`(?m)^zephyr_` + name + ` [1-9]`).Match(text) {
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
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.HTTPAddress+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := e.httpClients.http1.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return text
}
