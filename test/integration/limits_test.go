package integration

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zephyrline/zephyr/client"
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/localcluster"
	"github.com/zephyrline/zephyr/internal/net/certs"
)

const (
	limitedMemoryBytes = 200 << 20
	// fillObjectCount objects of 8 KB are more than the cache's table holds.
	fillObjectCount = 20_000
	// maxGrowthBytes is what a store or witness may gain, which is mostly garbage.
	maxGrowthBytes = 64 << 20
	// loadDuration is how long a misbehaving client stays connected. It exceeds every stall timeout.
	loadDuration = 2 * time.Second
)

// limitedCluster has one small cache with a full table, and a bucket whose LIST pages are full.
type limitedCluster struct {
	*testCluster
	client    *client.Client
	tlsConfig *tls.Config
	cache     localcluster.Node
}

func startLimitedCluster(t *testing.T) *limitedCluster {
	memoryFlag := []string{fmt.Sprintf("--memory=%dMiB", limitedMemoryBytes>>20)}
	cluster := startCluster(t, localcluster.Options{TLS: true, Caches: 1, ExtraArguments: map[string][]string{
		localcluster.RoleStore: memoryFlag, localcluster.RoleWitness: memoryFlag, localcluster.RoleCache: memoryFlag,
	}})
	c := &limitedCluster{
		testCluster: cluster, client: cluster.dialClient(), cache: cluster.getNode("cache-1"),
		tlsConfig: loadCredentials(t, cluster.CertificateDirectory(), certs.RoleClient).ClientConfig(),
	}
	var group errgroup.Group
	group.SetLimit(32)
	ctx, metadata := newContext(t), map[string]string{"m": strings.Repeat("v", 8000)}
	for index := range fillObjectCount {
		group.Go(func() error {
			_, err := c.client.Put(ctx, client.PutRequest{Bucket: "large", Key: strconv.Itoa(index), UserMetadata: metadata})
			return err
		})
	}
	require.NoError(t, group.Wait())
	return c
}

func TestClientsCannotExhaustNodes(t *testing.T) {
	cluster := startLimitedCluster(t)
	for _, test := range []struct {
		name string
		run  func(t *testing.T, c *limitedCluster)
	}{
		{"2,000 native clients are served", testManyNativeClients},
		{"1,024 gRPC clients are served", testManyGRPCClients},
		{"unread native pages", func(t *testing.T, c *limitedCluster) { testUnreadNativeReplies(t, c, newListCall(), 240) }},
		{"unread native objects", func(t *testing.T, c *limitedCluster) { testUnreadNativeReplies(t, c, newGetCall(), 2000) }},
		{"unread HTTP pages", func(t *testing.T, c *limitedCluster) {
			testUnreadHTTPReplies(t, c, zephyrv1connect.MetadataServiceListProcedure, `{"bucket":"large","max_keys":40}`)
		}},
		{"unread HTTP objects", func(t *testing.T, c *limitedCluster) {
			testUnreadHTTPReplies(t, c, zephyrv1connect.MetadataServiceGetProcedure, `{"bucket":"large","key":"1"}`)
		}},
		{"incomplete frames", testIncompleteFrames},
		{"idle sockets", testIdleSockets},
		{"a frame of empty messages", testFrameOfEmptyMessages},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := *cluster
			c.testCluster = &testCluster{Cluster: cluster.Cluster, t: t, admin: cluster.admin}
			test.run(t, &c)
		})
	}
}

func newGetCall() *wire.Message {
	return &wire.Message{CallId: 1, Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: "large", Key: "1"}}}
}

func newListCall() *wire.Message {
	return &wire.Message{CallId: 1, Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: "large", MaxKeys: 40}}}
}

// runBesideHealthyClient runs load, and requires that another client's calls all succeed meanwhile and
// that the nodes stay within their memory.
func (c *limitedCluster) runBesideHealthyClient(load func()) {
	ctx, stop := context.WithCancel(newContext(c.t))
	defer stop()
	require.NoError(c.t, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", c.cache.PID), []byte("5"), 0)) // Resets the peak.
	// A store's resident memory includes its mapped files, which compactions change.
	const runtimeBytesMetric = "zephyr_go_memstats_sys_bytes"
	initialBytes := map[string]float64{}
	for _, name := range []string{"witness-1", "store-1"} {
		initialBytes[name] = c.readMetric(name, runtimeBytesMetric)
	}
	var group errgroup.Group
	var latencies []time.Duration
	group.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			startedAt := time.Now()
			if _, err := c.client.Put(c.t.Context(), client.PutRequest{Bucket: "small", Key: "k"}); err != nil {
				return err
			}
			if _, err := c.client.Get(c.t.Context(), client.GetRequest{Bucket: "small", Key: "k"}); err != nil {
				return err
			}
			latencies = append(latencies, time.Since(startedAt))
		}
		return nil
	})
	load()
	time.Sleep(loadDuration)
	stop()
	assert.NoError(c.t, group.Wait())
	if slices.Sort(latencies); assert.NotEmpty(c.t, latencies) {
		c.t.Logf("a put and a get: median %v, maximum %v", latencies[len(latencies)/2], latencies[len(latencies)-1])
	}
	peakBytes := readPeakResidentBytes(c.t, c.cache.PID)
	c.t.Logf("the cache's peak resident memory: %d MiB", peakBytes>>20)
	if !hasRaceDetector() { // Its shadow memory is several times the heap.
		assert.Less(c.t, peakBytes, limitedMemoryBytes)
	}
	for name, initial := range initialBytes {
		assert.Less(c.t, int(c.readMetric(name, runtimeBytesMetric)-initial), maxGrowthBytes, name)
	}
	waitUntil(c.t, "a full page is served", func() error {
		_, err := c.client.List(newContext(c.t), client.ListRequest{Bucket: "large"})
		return err
	})
}

func hasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func readPeakResidentBytes(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kibibytes << 10
}

// dialSocket returns a connection with a small receive buffer, which the test closes at its end.
func (c *limitedCluster) dialSocket(address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	require.NoError(c.t, conn.(*net.TCPConn).SetReadBuffer(64<<10))
	require.NoError(c.t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	return conn
}

// dialNative returns an established connection with the client certificate.
func (c *limitedCluster) dialNative(address string) net.Conn {
	config := c.tlsConfig.Clone()
	config.ServerName = "localhost"
	conn := tls.Client(c.dialSocket(address), config)
	_, err := conn.Write(nativePreamble)
	require.NoError(c.t, err)
	const trailerLengthIndex = 6
	answer := make([]byte, len(nativePreamble))
	_, err = io.ReadFull(conn, answer)
	require.NoError(c.t, err)
	_, err = io.CopyN(io.Discard, conn, int64(answer[trailerLengthIndex]))
	require.NoError(c.t, err)
	return conn
}

func encodeFrame(payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), payload...)
}

func encodeCall(t *testing.T, message *wire.Message) []byte {
	payload, err := message.MarshalVT()
	require.NoError(t, err)
	return encodeFrame(payload)
}

func readReply(t *testing.T, conn net.Conn) *wire.Message {
	var size uint32
	require.NoError(t, binary.Read(conn, binary.BigEndian, &size))
	payload, reply := make([]byte, size), &wire.Message{}
	_, err := io.ReadFull(conn, payload)
	require.NoError(t, err)
	require.NoError(t, reply.UnmarshalVT(payload))
	return reply
}

// encodeEmptyMessages returns a frame with a StoreBatch of count empty messages.
func encodeEmptyMessages(count int) []byte {
	fields := (&wire.StoreBatch{}).ProtoReflect().Descriptor().Fields()
	var element []byte
	for index := 0; element == nil; index++ {
		if field := fields.Get(index); field.IsList() && field.Message() != nil {
			element = protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), nil)
		}
	}
	const storeBatchField = 15
	return encodeFrame(protowire.AppendBytes(protowire.AppendTag(nil, storeBatchField, protowire.BytesType), bytes.Repeat(element, count)))
}

func testFrameOfEmptyMessages(t *testing.T, c *limitedCluster) {
	frame := encodeEmptyMessages(8_000_000)
	c.runBesideHealthyClient(func() {
		for _, name := range []string{"store-1", "witness-1", "cache-1"} {
			conn := c.dialNative(c.getNode(name).Address)
			go func() { _, _ = conn.Write(frame) }() // It fails once the node has closed the connection.
			assert.Contains(t, readReply(t, conn).GetError().GetMessage(), "exceeds the limit", name)
		}
	})
}

func testUnreadNativeReplies(t *testing.T, c *limitedCluster, call *wire.Message, callCount int) {
	c.runBesideHealthyClient(func() {
		for range 60 {
			_, err := c.dialNative(c.cache.Address).Write(bytes.Repeat(encodeCall(t, call), callCount))
			require.NoError(t, err)
		}
	})
}

func testIncompleteFrames(t *testing.T, c *limitedCluster) {
	incomplete := encodeFrame(make([]byte, 60<<10))[:50<<10]
	c.runBesideHealthyClient(func() {
		for range 2000 {
			_, _ = c.dialNative(c.cache.Address).Write(incomplete) // It fails if the cache has closed the connection.
		}
	})
}

// newHTTP2Client returns a client with one connection, whose streams accept 1 KiB unread.
func (c *limitedCluster) newHTTP2Client() *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	transport := &http.Transport{
		TLSClientConfig: c.tlsConfig.Clone(), Protocols: &protocols, MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10},
	}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func testUnreadHTTPReplies(t *testing.T, c *limitedCluster, procedure, body string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.runBesideHealthyClient(func() {
		for range 15 {
			httpClient := c.newHTTP2Client()
			for range 240 {
				request, err := http.NewRequestWithContext(ctx, http.MethodPost,
					"https://"+c.cache.HTTPAddress+procedure, strings.NewReader(body))
				require.NoError(t, err)
				request.Header.Set("Content-Type", "application/json")
				calls.Go(func() {
					if response, err := httpClient.Do(request); err == nil {
						<-ctx.Done()
						response.Body.Close()
					}
				})
			}
			time.Sleep(100 * time.Millisecond) // A burst would be shed by the stores' limits instead.
		}
	})
}

func testIdleSockets(t *testing.T, c *limitedCluster) {
	store := c.getNode("store-1")
	nodeCredentials := loadCredentials(t, c.CertificateDirectory(), certs.RoleNode)
	c.runBesideHealthyClient(func() {
		for index := range 2100 {
			c.dialSocket(store.HTTPAddress)
			if conn := c.dialSocket(store.Address); index%4 == 0 {
				_, _ = conn.Write([]byte{22}) // The first byte of a TLS handshake.
			}
		}
		startedAt := time.Now()
		_, err := callNative(t, nodeCredentials, store.Address, &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}})
		assert.NoError(t, err)
		t.Logf("a node connected in %v", time.Since(startedAt))
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", store.PID))
		require.NoError(t, err)
		assert.Less(t, len(descriptors), 600)
	})
}

func testManyNativeClients(t *testing.T, c *limitedCluster) {
	c.runBesideHealthyClient(func() {
		conns := make([]net.Conn, 2000)
		for index := range conns {
			conns[index] = c.dialNative(c.cache.Address)
		}
		for batch := range slices.Chunk(conns, 200) {
			for _, conn := range batch {
				_, err := conn.Write(encodeCall(t, newGetCall()))
				require.NoError(t, err)
			}
			for _, conn := range batch {
				require.Nil(t, readReply(t, conn).GetError())
			}
		}
	})
}

func testManyGRPCClients(t *testing.T, c *limitedCluster) {
	c.runBesideHealthyClient(func() {
		var group errgroup.Group
		group.SetLimit(64)
		for range 1024 {
			service := zephyrv1connect.NewMetadataServiceClient(c.newHTTP2Client(), "https://"+c.cache.HTTPAddress, connect.WithGRPC())
			group.Go(func() error {
				_, err := service.Get(t.Context(), connect.NewRequest(newGetCall().GetGet()))
				return err
			})
		}
		require.NoError(t, group.Wait())
	})
}
