package httpapi

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/budget"
)

// encodeGetFlood returns the input of a connection with callCount gRPC gets, and a ping after them.
func encodeGetFlood(callCount int) []byte {
	var input, block bytes.Buffer
	input.WriteString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(&input, nil), hpack.NewEncoder(&block)
	_ = framer.WriteSettings()
	message, _ := (&zephyrv1.GetRequest{Bucket: "flood", Key: "key:000000000000"}).MarshalVT()
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	for index := range uint32(callCount) {
		block.Reset()
		for _, field := range [...][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":path", zephyrv1connect.MetadataServiceGetProcedure}, {":authority", "localhost"},
			{"content-type", "application/grpc"}, {"user-agent", "grpc-go"}, {"te", "trailers"}, {"grpc-timeout", fmt.Sprint(5e6-rand.IntN(100), "u")},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(2*index+1, true, body)
	}
	_ = framer.WritePing(false, [8]byte{'f', 'i', 'n', 'i', 's', 'h', 'e', 'd'})
	return input.Bytes()
}

// The backend answers nothing, so all but the first calls are refused on arrival.
func BenchmarkRefusal(b *testing.B) {
	resumed := make(chan struct{})
	defer close(resumed)
	backend := backendFunc(func(request *wire.Message) *wire.Message {
		<-resumed
		return answerRequest(request)
	})
	address, _ := startServerWithBackends(b, budget.Config{CapacityBytes: 8 << 20, MaxConnectionCount: 10}, backend, backend)
	socket, err := net.Dial("tcp", address)
	require.NoError(b, err)
	defer socket.Close()
	input, output := encodeGetFlood(b.N), make([]byte, 64<<10)
	b.ReportAllocs()
	b.ResetTimer()
	go func() { _, _ = socket.Write(input) }()
	for count := 0; !bytes.Contains(output[:count], []byte("finished")); {
		count, err = io.ReadAtLeast(socket, output, 1)
		require.NoError(b, err)
	}
}
