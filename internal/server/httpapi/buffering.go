package httpapi

import (
	"bytes"
	"net/http"
)

// SerializeRendering runs next for one request at a time, and sends each body after next has returned. It
// is for a handler whose working memory is far above the size of its response, which is all that a request
// is charged for.
func SerializeRendering(next http.Handler) http.Handler { return LimitRendering(1, next) }

// LimitRendering is SerializeRendering for up to limit requests at a time.
func LimitRendering(limit int, next http.Handler) http.Handler {
	semaphore := make(chan struct{}, limit)
	render := func(writer http.ResponseWriter, request *http.Request) {
		if err := acquireSlot(request.Context(), semaphore); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer func() { <-semaphore }()
		next.ServeHTTP(writer, request)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		buffered := &bufferedWriter{ResponseWriter: writer}
		render(buffered, request)
		getReservation(request.Context()).grow(buffered.body.Cap())
		_, _ = writer.Write(buffered.body.Bytes()) // fails only if the client is gone
	})
}

type bufferedWriter struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (w *bufferedWriter) Write(data []byte) (int, error) { return w.body.Write(data) }
