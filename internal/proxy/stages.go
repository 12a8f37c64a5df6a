package proxy

import (
	"math"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/method"
)

var kindNames = [...]string{method.KindLookup: "lookup", method.KindPage: "page", method.KindWrite: "write"}

// stageMetrics sums the stages of sampled calls by the call's whole latency. Unlike a histogram per stage, that shows
// which stage the slow calls were in.
type stageMetrics struct {
	calls, seconds *prometheus.CounterVec
}

func newStageMetrics(factory promauto.Factory) stageMetrics {
	return stageMetrics{
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zephyr_proxy_sampled_calls_total", Help: "A sample of the successful calls, by the upper bound of their latency.",
		}, []string{"kind", "max_ms"}),
		seconds: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zephyr_proxy_sampled_stage_seconds_total", Help: "The time that those calls have spent in each stage.",
		}, []string{"kind", "max_ms", "stage"}),
	}
}

// record is safe for concurrent use.
func (m stageMetrics) record(stages clientcore.Stages) {
	kind, bound, serverStage := kindNames[stages.Kind], strconv.Itoa(getBucketBound(stages.GetTotal())), "store"
	if stages.IsCacheHit {
		serverStage = "witness"
	}
	m.calls.WithLabelValues(kind, bound).Inc()
	m.seconds.WithLabelValues(kind, bound, "queue").Add(stages.Queue.Seconds())
	m.seconds.WithLabelValues(kind, bound, "retry").Add(stages.Retry.Seconds())
	m.seconds.WithLabelValues(kind, bound, "network").Add(stages.Network.Seconds())
	m.seconds.WithLabelValues(kind, bound, serverStage).Add(stages.Server.Seconds())
}

// getBucketBound rounds latency up to whole milliseconds near a power of the square root of 2.
func getBucketBound(latency time.Duration) int {
	milliseconds := max(1, float64(latency)/float64(time.Millisecond))
	return int(math.Ceil(math.Exp2(math.Ceil(2*math.Log2(milliseconds)) / 2)))
}
