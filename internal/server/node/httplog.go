package node

import (
	"bytes"
	"log"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

// newHTTPErrorLog returns the ErrorLog of an http.Server. Anybody can fail a TLS handshake, so it logs at
// most one such failure per second.
func newHTTPErrorLog(logger *slog.Logger) *log.Logger {
	return log.New(&httpLogWriter{logger: logger, handshakeErrors: rate.Sometimes{Interval: time.Second}}, "", 0)
}

type httpLogWriter struct {
	logger          *slog.Logger
	handshakeErrors rate.Sometimes
}

func (w *httpLogWriter) Write(line []byte) (int, error) {
	logLine := func() { w.logger.Warn(string(bytes.TrimSpace(line))) }
	if bytes.HasPrefix(line, []byte("http: TLS handshake error")) {
		w.handshakeErrors.Do(logLine)
	} else {
		logLine()
	}
	return len(line), nil
}
