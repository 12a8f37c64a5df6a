package driver

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/bench/target"
	"github.com/zephyrline/zephyr/internal/bench/workload"
	"github.com/zephyrline/zephyr/internal/net/transport"
)

// markerClient has only the calls that markers need.
type markerClient struct {
	target.Client
	values map[string][]byte
}

func (c markerClient) Get(request *zephyrv1.GetRequest, _ time.Duration, done func(*wire.GetReply, *wire.Error)) {
	done(&wire.GetReply{Value: c.values[request.Key]}, nil)
}

func (c markerClient) Put(request *zephyrv1.PutRequest, _ time.Duration, done func(*wire.WriteReply, *wire.Error)) {
	c.values[request.Key], _ = (&zephyrv1.Object{Size: request.Size, Checksum: request.Checksum}).MarshalVT()
	done(&wire.WriteReply{}, nil)
}

// With other counts, the generators' parts of an import would leave gaps.
func TestGeneratorsAgreeOnTheCellCountOfAPreload(t *testing.T) {
	load, err := workload.Load("../../../workloads/main.json")
	require.NoError(t, err)
	loop, err := transport.NewLoop(transport.LoopConfig{})
	require.NoError(t, err)
	defer loop.Close()
	workers := []*worker{{loop: loop, clients: []target.Client{markerClient{values: map[string][]byte{}}}}}
	for attempt, index := range []int{0, 1, 0, 2} {
		d := &Driver{config: Config{Workload: load, Share: keyspace.Share{Index: index, Count: 3}, Progress: io.Discard}, workers: workers}
		cellCount, err := d.beginPreload(t.Context(), func(context.Context) (int, error) { return 50 - attempt, nil })
		require.NoError(t, err)
		require.Equal(t, 50, cellCount, "generator %d in attempt %d", index, attempt)
	}
}
