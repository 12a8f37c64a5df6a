package scenarios

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestStoreWaitsForFileDescriptors(t *testing.T) {
	for name, isFailing := range map[string]func(op errorfs.Op) bool{
		"new log segment":      func(op errorfs.Op) bool { return op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "/log/") },
		"table of a condition": func(op errorfs.Op) bool { return op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".table") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			_, follower, _ := s.getReplicas(leftKey)
			var failureCount atomic.Int64
			injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
				if !isFailing(op) {
					return nil
				}
				failureCount.Add(1)
				return fmt.Errorf("open %s: %w", op.Path, syscall.EMFILE)
			})}
			s.putValue(rightKey) // Only a file that the restarted store has not opened has this key.
			s.RunFor(checkpointDelay)
			stop := s.restartWithInjector(follower, injector)
			injector.On()
			s.putValue(leftKey)
			s.RunFor(checkpointDelay)
			failureCount.Store(0)
			s.applyWrites(leftKey, []*wire.Write{{Key: encodeKey(rightKey), IfAbsent: true}})
			latest := s.putValue(leftKey)
			s.RunFor(settleDelay)
			require.NoError(t, s.Err())
			require.Greater(t, failureCount.Load(), int64(1))

			injector.Off()
			s.RunFor(settleDelay)
			s.requireValue(s.startRead(follower, s.getRoute(leftKey).Range, leftKey, 0), latest)
			stop()
		})
	}
}
