package clientcore_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/client/clientcore"
	"github.com/zephyrline/zephyr/internal/net/certs"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

const (
	echoServerArgument = "echo-server"
	echoCacheCount     = 2
	echoClientCount    = 256
	echoGeneratorCount = 8
	echoLoopsPerCache  = 2
)

// TestMain turns the test binary into the server process of BenchmarkEcho on request.
func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == echoServerArgument {
		if err := runEchoServer(os.Args[2], os.Args[3]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	m.Run()
}

// BenchmarkEcho measures the client edge alone: 256 clients send Gets over TLS, at Poisson
// intervals, to two caches of two loops each, in another process, that answer with a constant value.
// Run it with -benchtime 2s or more.
func BenchmarkEcho(b *testing.B) {
	const off, pacing = -1, time.Millisecond
	for _, rate := range []int{20_000, 100_000, 300_000, 600_000} {
		for _, variant := range []struct {
			name               string
			pacing, batchDelay time.Duration
		}{{"plain", 0, off}, {"paced", pacing, off}, {"batched", 0, 0}, {"both", pacing, 0}} {
			b.Run(fmt.Sprintf("rate=%d/%s", rate, variant.name), func(b *testing.B) {
				measureEcho(b, rate, variant.pacing, variant.batchDelay)
			})
		}
	}
}

func measureEcho(b *testing.B, rate int, pacing, batchDelay time.Duration) {
	credentials, directory := issueEchoCredentials(b)
	addresses, readServerCPU := startEchoServer(b, directory, pacing)

	generators := make([]*echoGenerator, echoGeneratorCount)
	for index := range generators {
		loop, err := transport.NewLoop(transport.LoopConfig{Credentials: credentials})
		require.NoError(b, err)
		b.Cleanup(loop.Close)
		g := &echoGenerator{loop: loop, meanGap: time.Second * echoGeneratorCount / time.Duration(rate)}
		loop.Run(func() {
			for range echoClientCount / echoGeneratorCount {
				g.clients = append(g.clients, clientcore.New(loop, clientcore.Config{CacheAddresses: addresses, MaxBatchDelay: batchDelay}))
			}
		})
		generators[index] = g
	}
	runGenerators := func(requestCount int) (latencies []time.Duration, failureCount int) {
		var pending sync.WaitGroup
		for _, g := range generators {
			pending.Add(1)
			g.loop.Post(func() { g.start(requestCount/echoGeneratorCount+1, pending.Done) })
		}
		pending.Wait()
		for _, g := range generators {
			latencies, failureCount = append(latencies, g.latencies...), failureCount+g.failureCount
		}
		require.Less(b, failureCount, len(latencies), "every get has failed")
		return latencies, failureCount
	}
	runGenerators(rate / 2) // Opens the connections.

	serverStart, clientStart := readServerCPU(), readProcessCPU()
	b.ResetTimer()
	latencies, failureCount := runGenerators(b.N)
	b.StopTimer()
	b.ReportMetric(float64(readServerCPU()-serverStart)/1e3/float64(b.N), "server-µs/op")
	b.ReportMetric(float64(readProcessCPU()-clientStart)/1e3/float64(b.N), "client-µs/op")
	b.ReportMetric(100*float64(failureCount)/float64(len(latencies)), "failed-%") // The rate may exceed the machine's capacity.
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}

// echoGenerator sends open-loop load. Latency counts from when a request was due.
type echoGenerator struct {
	loop         *transport.Loop
	clients      []*clientcore.Client
	meanGap      time.Duration
	latencies    []time.Duration
	failureCount int
}

func (g *echoGenerator) start(requestCount int, done func()) {
	g.latencies, g.failureCount = make([]time.Duration, 0, requestCount), 0
	nextDue, sentCount := g.loop.Now(), 0
	var sendDueRequests func()
	sendDueRequests = func() {
		for ; nextDue <= g.loop.Now() && sentCount < requestCount; sentCount++ {
			due, random := nextDue, g.loop.Rand()
			nextDue += time.Duration(random.ExpFloat64() * float64(g.meanGap))
			request := zephyrv1.GetRequest{Bucket: "web-000123", Key: "media/4f/0a1b2c3d-4e5f-6071-" + strconv.FormatUint(random.Uint64(), 16)}
			g.clients[random.IntN(len(g.clients))].Get(&request, 0, func(_ *wire.GetReply, failure *wire.Error) {
				if failure != nil {
					g.failureCount++
				}
				if g.latencies = append(g.latencies, g.loop.Now()-due); len(g.latencies) == requestCount {
					done()
				}
			})
		}
		if sentCount < requestCount {
			g.loop.After(nextDue-g.loop.Now(), sendDueRequests)
		}
	}
	sendDueRequests()
}

func startEchoServer(b *testing.B, directory string, pacing time.Duration) (addresses []string, readCPU func() time.Duration) {
	command := exec.Command(os.Args[0], echoServerArgument, directory, pacing.String())
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() {
		require.NoError(b, input.Close())
		require.NoError(b, command.Wait())
	})
	reader := bufio.NewReader(output)
	addresses = make([]string, echoCacheCount)
	for index := range addresses {
		_, err := fmt.Fscanln(reader, &addresses[index])
		require.NoError(b, err)
	}
	return addresses, func() (cpu time.Duration) {
		_, err := io.WriteString(input, "\n")
		require.NoError(b, err)
		_, err = fmt.Fscanln(reader, &cpu)
		require.NoError(b, err)
		return cpu
	}
}

// runEchoServer prints its addresses, and then its CPU time for each line of standard input.
func runEchoServer(directory, pacingText string) error {
	pacing, err := time.ParseDuration(pacingText)
	if err != nil {
		return err
	}
	credentials, err := certs.Load(directory, certs.RoleNode)
	if err != nil {
		return err
	}
	for range echoCacheCount {
		listener, err := transport.Listen("127.0.0.1:0", credentials)
		if err != nil {
			return err
		}
		loops, handlers := make([]*transport.Loop, echoLoopsPerCache), make([]event.Handler, echoLoopsPerCache)
		for index := range loops {
			if loops[index], err = transport.NewLoop(transport.LoopConfig{Credentials: credentials, Intake: batching.Stage{MaxInterval: pacing, FullRate: batching.CacheIntake.FullRate}}); err != nil {
				return err
			}
			reply := &wire.Message{Body: &wire.Message_GetReply{GetReply: &wire.GetReply{Value: make([]byte, 120)}}}
			handlers[index] = rpc.Serve(echoHandler{reply})
		}
		listener.Serve(loops, handlers)
		fmt.Println(listener.Addr())
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(int64(readProcessCPU()))
	}
	return nil
}

type echoHandler struct{ reply *wire.Message }

func (h echoHandler) HandleMessage(conn event.Conn, message *wire.Message) {
	if message.GetWatchRouting() != nil {
		conn.Send(&wire.Message{Body: &wire.Message_RoutingUpdate{RoutingUpdate: &wire.RoutingUpdate{IsComplete: true}}})
	}
	rpc.Reply(conn, message, h.reply)
}

func (echoHandler) HandleClose(event.Conn, error) {}

func readProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
