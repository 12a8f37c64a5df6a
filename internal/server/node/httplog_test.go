package node

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlyHandshakeErrorsAreRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		errorLog := newHTTPErrorLog(slog.New(slog.NewTextHandler(&output, nil)))
		for range 10 {
			errorLog.Print("http: TLS handshake error from 127.0.0.1:1: EOF")
			errorLog.Print("http: panic serving 127.0.0.1:1")
		}
		require.Equal(t, 1, strings.Count(output.String(), "handshake"))
		require.Equal(t, 10, strings.Count(output.String(), "panic"))
	})
}
