package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/rpc"
)

func TestWritesLeaveACacheThatShedsThemForItsOwnQueue(t *testing.T) {
	const putCount = 2000
	f := newFixture(t, Config{})
	f.respond = func(cache string) *wire.Message {
		if cache != "b" {
			return nil
		}
		reply := rpc.NewError(wire.Code_CODE_RESOURCE_EXHAUSTED, "scripted")
		reply.GetError().IsLocalToCache = true
		return reply
	}
	f.runLoad(putCount, 5*time.Millisecond, func(index int) { f.startPut(index, 0) })
	f.waitForResults(putCount)
	require.Empty(t, f.failures)
	require.Less(t, f.takeCounts()["b"], putCount/20)
}
