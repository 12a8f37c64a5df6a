package gateway_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
		_, err := io.WriteString(dialGateway(t, f.second), inputs[index%len(inputs)])
		require.NoError(t, err)
	}
	require.Equal(t, "body", f.readObject("small"))
	require.True(t, readBody(t, download) == body)
}

func dialGateway(t *testing.T, client *s3.Client) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(*client.Options().BaseEndpoint, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close()) })
	return conn
}

func TestIdleConnectionsLeaveDescriptorsForBlobs(t *testing.T) {
	const descriptorLimit = 128
	f, binary := newFixture(t), buildGateway(t)
	command := f.startProcess("sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, descriptorLimit), binary)
	f.first, f.second = command.client, command.client
	oldest := dialGateway(t, command.client)
	for range 2 * descriptorLimit {
		dialGateway(t, command.client)
	}
	require.NoError(t, oldest.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := oldest.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	f.putObject("key", "body")
	require.Equal(t, "body", f.readObject("key"))
	require.NoError(t, command.Process.Kill())
	require.ErrorContains(t, command.Wait(), "killed")
}

func TestGatewayServesAgainAfterAFailedAccept(t *testing.T) {
	const standardStreamCount = 3 // A limit of 0 would also fail poll(2).
	f := newFixture(t)
	command := f.startProcess(buildGateway(t))
	f.first = command.client
	var limit unix.Rlimit
	require.NoError(t, unix.Prlimit(command.Process.Pid, unix.RLIMIT_NOFILE, nil, &limit))
	require.NoError(t, unix.Prlimit(command.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: standardStreamCount, Max: limit.Max}, nil))
	dialGateway(t, command.client)
	command.readAfter("accept4: too many open files")
	require.NoError(t, unix.Prlimit(command.Process.Pid, unix.RLIMIT_NOFILE, &limit, nil))
	f.putObject("key", "body")
	require.NoError(t, command.Process.Kill())
	require.ErrorContains(t, command.Wait(), "killed")
}
