package h2server

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// responseWriter implements http.ResponseWriter and http.Flusher. It belongs to the handler. Data leaves
// as soon as the writer goroutine runs, and the headers with the first data or flush.
type responseWriter struct {
	*stream
	header http.Header
	// status is 0 until WriteHeader.
	status                 int
	isHead, hasSentHeaders bool
}

func (w *responseWriter) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

func (w *responseWriter) WriteHeader(status int) {
	if w.status == 0 && status >= http.StatusOK {
		w.status = status
	}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	if _, hasType := w.header["Content-Type"]; !w.hasSentHeaders && !hasType && len(data) > 0 && w.header.Get("Content-Encoding") == "" {
		w.Header().Set("Content-Type", http.DetectContentType(data))
	}
	c := w.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	w.sendHeaders()
	for rest := data; len(rest) > 0 && !w.isHead; {
		c.output.waitForRoom(&w.failure)
		if w.failure != nil {
			return len(data) - len(rest), w.failure
		}
		if length := min(len(rest), maxFrameBytes, w.sendWindow, c.sendWindow); length > 0 {
			_ = c.output.framer.WriteData(w.id, false, rest[:length])
			rest, w.sendWindow, c.sendWindow = rest[length:], w.sendWindow-length, c.sendWindow-length
		} else {
			c.sendWindowChanged.Wait()
		}
	}
	return len(data), nil
}

func (w *responseWriter) Flush() {
	if !w.hasSentHeaders {
		w.conn.mutex.Lock()
		defer w.conn.mutex.Unlock()
		w.sendHeaders()
	}
}

// The remaining methods need the connection's mutex.

func (w *responseWriter) sendHeaders() {
	if w.hasSentHeaders {
		return
	}
	w.hasSentHeaders = true
	output := &w.conn.output
	if output.waitForRoom(&w.failure); w.failure != nil {
		return
	}
	w.WriteHeader(http.StatusOK)
	output.addField(":status", strconv.Itoa(w.status))
	w.addFields(false)
	if _, hasDate := w.header["Date"]; !hasDate {
		output.addField("date", w.conn.date.format(time.Now()))
	}
	output.writeHeaders(w.id, false)
	if w.header.Get("Connection") == "close" {
		w.conn.drainLocked()
	}
}

// addFields encodes the valid trailers or headers, and reports whether there were any.
func (w *responseWriter) addFields(areTrailers bool) (hasFields bool) {
	for key, values := range w.header {
		name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix)
		if isTrailer != areTrailers || !httpguts.ValidHeaderFieldName(name) {
			continue
		}
		name = strings.ToLower(name)
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) && !isConnectionHeader(name) {
				w.conn.output.addField(name, value)
				hasFields = true
			}
		}
	}
	return hasFields
}

// finish ends the response. Its last frame does not wait for room, because there is one for each
// sendHeaders, which does.
func (w *responseWriter) finish() {
	switch w.sendHeaders(); {
	case w.failure != nil:
	case w.addFields(true):
		w.conn.output.writeHeaders(w.id, true)
	default:
		_ = w.conn.output.framer.WriteData(w.id, true, nil)
	}
}

// dateCache holds the Date header of one second.
type dateCache struct {
	unixSeconds int64
	text        string
}

func (d *dateCache) format(now time.Time) string {
	if now.Unix() != d.unixSeconds {
		d.unixSeconds, d.text = now.Unix(), now.UTC().Format(http.TimeFormat)
	}
	return d.text
}
