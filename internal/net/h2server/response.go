package h2server

import (
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"github.com/zephyrline/zephyr/internal/net/unary"
)

// responseWriter implements http.ResponseWriter, http.Flusher and unary.ResponseWriter. Data leaves
// as soon as the writer goroutine runs, and the headers with the first data or flush.
type responseWriter struct {
	*stream
	header http.Header
	// status is 0 until WriteHeader.
	status                 int
	isHead, hasSentHeaders bool
	// endsWithHeaders is set if the HEADERS frame is the whole response.
	endsWithHeaders bool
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
	w.conn.mutex.Lock()
	defer w.conn.mutex.Unlock()
	if w.sendHeaders(); w.isHead {
		return len(data), nil
	}
	return w.sendData(data)
}

func (w *responseWriter) Flush() {
	if !w.hasSentHeaders {
		w.conn.mutex.Lock()
		defer w.conn.mutex.Unlock()
		if w.hasGRPCStatus() {
			w.finish()
		} else {
			w.sendHeaders()
		}
	}
}

// hasGRPCStatus reports whether the handler has set the status that ends a gRPC response.
func (w *responseWriter) hasGRPCStatus() bool {
	return w.header["Grpc-Status"] != nil || w.header[http.TrailerPrefix+"Grpc-Status"] != nil
}

// mergeTrailers selects gRPC's Trailers-Only form, for which net/http has no API. A client applies its
// retry policy only to an error in that form.
func (w *responseWriter) mergeTrailers() {
	merged := make(http.Header, len(w.header))
	for key, values := range w.header {
		merged[strings.TrimPrefix(key, http.TrailerPrefix)] = values
	}
	delete(merged, "Trailer")
	w.header, w.endsWithHeaders = merged, true
}

func (*responseWriter) SupportsTrailers() bool { return true }

// responseHeadBytes is the most that the frames of a unary response add to its body.
const responseHeadBytes = 3 << 10

func (w *responseWriter) WriteResponse(response *unary.Response) {
	c := w.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output, length := &c.output, len(response.Body)
	fitsWindow := response.Parts == nil && length <= min(outputBytes*3/4, w.sendWindow, c.sendWindow)
	switch {
	case fitsWindow && !output.isShared && !output.isWriting && output.pending == nil:
		// A connection's only response need not wake the writer.
		output.isWriting = true
		defer output.writePending()
		defer w.endTicketWithoutMutex()
	case fitsWindow && output.getFreeBytes() > length+responseHeadBytes:
	case fitsWindow && w.head.Ticket != nil && output.tryExtend(length+responseHeadBytes):
		// A handler that waited for the writer would hold far more memory than its response, and nothing would limit their number.
	default:
		w.endTicketWithoutMutex()
	}
	w.status = response.Status
	w.endsWithHeaders = length+response.PartBytes == 0 && len(response.Trailers) == 0
	w.sendHeaders(response.Headers...)
	if _, err := w.sendData(response.Body); err == nil && response.Parts != nil { // It fails only with the stream.
		w.sendParts(response.Parts)
	}
	w.finish(response.Trailers...)
	c.removeStream(w.stream) // The idle timeout and a drain must be able to end the deferred write.
}

// The remaining methods need the connection's mutex.

func (w *responseWriter) endTicketWithoutMutex() {
	if w.head.Ticket != nil {
		w.conn.mutex.Unlock()
		defer w.conn.mutex.Lock()
		w.endTicket()
	}
}

// sendParts releases the mutex while parts produces a part.
func (w *responseWriter) sendParts(parts iter.Seq[[]byte]) {
	w.conn.mutex.Unlock()
	defer w.conn.mutex.Lock()
	for part := range parts {
		if _, err := w.Write(part); err != nil {
			return
		}
	}
}

func (w *responseWriter) sendData(data []byte) (int, error) {
	c := w.conn
	for rest := data; len(rest) > 0; {
		c.output.waitForSpace(&w.failure)
		if w.failure != nil {
			return len(data) - len(rest), w.failure
		}
		// Bytes beyond the space would take a TLS record and a system call of their own.
		freeBytes := min(max(1, c.output.getFreeBytes()-frameHeaderBytes), maxFrameBytes)
		if length := min(len(rest), freeBytes, w.sendWindow, c.sendWindow); length > 0 {
			_ = c.output.framer.WriteData(w.id, false, rest[:length])
			rest, w.sendWindow, c.sendWindow = rest[length:], w.sendWindow-length, c.sendWindow-length
		} else {
			c.sendWindowChanged.Wait()
		}
	}
	return len(data), nil
}

func (w *responseWriter) sendHeaders(fields ...unary.Field) {
	if w.hasSentHeaders {
		return
	}
	w.hasSentHeaders = true
	output := &w.conn.output
	if output.waitForSpace(&w.failure); w.failure != nil {
		return
	}
	w.WriteHeader(http.StatusOK)
	output.addField(":status", strconv.Itoa(w.status))
	w.addFields(fields, false)
	if _, hasDate := w.header["Date"]; !hasDate {
		output.addField("date", w.conn.date.FormatDate(time.Now()))
	}
	output.writeHeaders(w.id, w.endsWithHeaders)
	if w.header.Get("Connection") == "close" {
		w.conn.drainLocked()
	}
}

// addFields encodes fields and the valid trailers or headers of w.header, and reports whether there were any.
func (w *responseWriter) addFields(fields []unary.Field, areTrailers bool) bool {
	hasFields := len(fields) > 0
	for _, field := range fields {
		_ = w.conn.output.encoder.WriteField(field) // A bytes.Buffer does not fail.
	}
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

// finish ends the response and closes the stream, so that the client can open another at once. The last
// frame does not wait for space, because there is one for each sendHeaders, which does.
func (w *responseWriter) finish(trailers ...unary.Field) {
	if !w.hasSentHeaders && w.hasGRPCStatus() {
		w.mergeTrailers()
	}
	switch w.sendHeaders(); {
	case w.failure != nil || w.endsWithHeaders:
	case w.addFields(trailers, true):
		w.conn.output.writeHeaders(w.id, true)
	default:
		_ = w.conn.output.framer.WriteData(w.id, true, nil)
	}
	if !w.isRequestComplete {
		w.reset(http2.ErrCodeNo)
	}
	w.tryClose(errStreamFinished)
}
