package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics counts the traffic of any number of loops.
type Metrics struct {
	iterations, threadChanges        prometheus.Counter
	receivedMessages, sentMessages   prometheus.Counter
	receivedBytes, sentBytes         prometheus.Counter
	reads, writes                    prometheus.Counter
	sentDatagrams, missedDatagrams   prometheus.Counter
	invalidFrames, handshakeFailures prometheus.Counter
	connections                      prometheus.Gauge
}

// trafficCounts accumulates one iteration, which keeps atomic operations off the message path.
type trafficCounts struct {
	receivedMessages, sentMessages int
	receivedBytes, sentBytes       int
	reads, writes                  int
	sentDatagrams                  int
	// requestingConns counts the inbound connections that have delivered input.
	requestingConns int
}

// NewMetrics registers the transport's metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "zephyr_transport_" + name + "_total", Help: help})
	}
	return &Metrics{
		iterations:        newCounter("iterations", "Event loop iterations."),
		threadChanges:     newCounter("thread_changes", "Moves of a pinned event loop to another thread."),
		receivedMessages:  newCounter("received_messages", "Messages received."),
		sentMessages:      newCounter("sent_messages", "Messages sent."),
		receivedBytes:     newCounter("received_bytes", "Bytes read from sockets."),
		sentBytes:         newCounter("sent_bytes", "Bytes written to sockets."),
		reads:             newCounter("reads", "Reads of a stream, and datagrams accepted."),
		writes:            newCounter("writes", "Writes to a stream, and datagrams sent."),
		sentDatagrams:     newCounter("sent_datagrams", "Datagrams sent."),
		missedDatagrams:   newCounter("missed_datagrams", "Datagrams that were lost or reordered on their way here."),
		invalidFrames:     newCounter("invalid_frames", "Malformed or oversized frames received."),
		handshakeFailures: newCounter("handshake_failures", "Inbound connections refused during the handshake."),
		connections: factory.NewGauge(prometheus.GaugeOpts{
			Name: "zephyr_transport_connections", Help: "Established native connections.",
		}),
	}
}

func (m *Metrics) recordIteration(counts trafficCounts) {
	m.iterations.Inc()
	m.receivedMessages.Add(float64(counts.receivedMessages))
	m.sentMessages.Add(float64(counts.sentMessages))
	m.receivedBytes.Add(float64(counts.receivedBytes))
	m.sentBytes.Add(float64(counts.sentBytes))
	m.reads.Add(float64(counts.reads))
	m.writes.Add(float64(counts.writes))
	m.sentDatagrams.Add(float64(counts.sentDatagrams))
}
