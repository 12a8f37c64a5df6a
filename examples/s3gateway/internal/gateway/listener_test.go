package gateway_test

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestUnauthenticatedConnectionsDisplaceNoClient(t *testing.T) {
	const connectionCount = 4200 // It exceeds the gateway's limit.
	f, body := newFixture(t), strings.Repeat(minimalPart, 4)
	f.putObject("large", body)
	f.putObject("small", "body")
	download, err := f.second.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("large")})
	require.NoError(t, err)
	defer download.Body.Close()

	inputs := []string{"", "GET / HT", "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"}
	for index := range connectionCount {
		conn, err := net.Dial("tcp", strings.TrimPrefix(*f.second.Options().BaseEndpoint, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, conn.Close()) })
		_, err = io.WriteString(conn, inputs[index%len(inputs)])
		require.NoError(t, err)
	}
	require.Equal(t, "body", f.readObject("small"))
	require.True(t, readBody(t, download) == body)
}
