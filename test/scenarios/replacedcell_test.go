package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/rebuild"
	"github.com/zephyrline/zephyr/internal/net/method"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestReplacedCellServesNothingWhenItReturns(t *testing.T) {
	for _, isRootSilent := range []bool{false, true} {
		t.Run(fmt.Sprint("isRootSilent=", isRootSilent), func(t *testing.T) {
			l := newLostCell(t, nil)
			l.orderReplacement()
			version := l.finishReplacement()
			if isRootSilent {
				l.holdMessages(func(packet *simloop.Packet) bool {
					return packet.Message.GetControl().GetCellReport().GetCell().GetId() == 2
				})
			}
			l.StartAll()
			var calls []*pendingCall
			for range 500 {
				calls = append(calls, l.startCall(l.cache, newGetOfRightKey(), 50*time.Millisecond))
				l.RunFor(20 * time.Millisecond)
			}
			for _, call := range calls {
				if reply := l.waitForReply(call); reply.GetError() == nil {
					require.Equal(t, version, keys.GetVersion(reply.GetGetReply().GetValue()))
				}
			}
			put := method.Put.Wrap(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: rightKey})
			if l.waitForReply(l.startCall(l.cache, put, callTimeout)).GetError() == nil {
				object, _ := l.getObject(l.readerCache, rightKey)
				require.Greater(t, object.Version, version, "the replaced cell has acknowledged a write")
			}
		})
	}
}

func TestReplacedCellServesNothingAfterFurtherBoots(t *testing.T) {
	for _, isAlone := range []bool{false, true} {
		t.Run(fmt.Sprint("isAlone=", isAlone), func(t *testing.T) {
			l := newLostCell(t, nil)
			l.orderReplacement()
			l.finishReplacement()
			bootCount := 0
			l.holdMessages(func(packet *simloop.Packet) bool {
				control := packet.Message.GetControl()
				return control.GetCellReport().GetCell().GetId() == 2 || isAlone && bootCount > 0 && control.GetListCells() != nil
			})
			for ; bootCount < 3; bootCount++ {
				l.StartAll()
				l.RunFor(15 * time.Second)
				require.NotNil(t, l.waitForReply(l.startCall(l.cache, newGetOfRightKey(), time.Second)).GetError(), "after %d earlier boots", bootCount)
				for _, store := range l.GetNodes(2, simulation.RoleStore) {
					store.Kill()
				}
			}
		})
	}
}

// holdFromLostStores holds the matching messages from the stores of cell 2 to those of other cells. matches gets nil for any but a Control message.
func (l *lostCell) holdFromLostStores(matches func(*wire.Control) bool) *interceptor {
	isStoreOfCell := func(cell uint32, address string) bool {
		return slices.ContainsFunc(l.GetNodes(cell, simulation.RoleStore), func(store *node) bool { return store.Address == address })
	}
	return l.holdMessages(func(packet *simloop.Packet) bool {
		return matches(packet.Message.GetControl()) && isStoreOfCell(2, packet.From) && (isStoreOfCell(1, packet.To) || isStoreOfCell(3, packet.To))
	})
}

// bootInIsolation returns once cell 2 serves its old data. Its controller learns of the replacement by either of the held calls.
func (l *lostCell) bootInIsolation() (reports, queries *interceptor) {
	reports = l.holdFromLostStores(func(control *wire.Control) bool { return control.GetCellReport() != nil })
	queries = l.holdFromLostStores(func(control *wire.Control) bool { return control.GetListCells() != nil })
	l.IsReplacedCellUninformed = true
	l.StartAll()
	l.pollUntil("the cell serves its old data", l.isServingOldObject)
	return reports, queries
}

func (l *lostCell) isServingOldObject() bool {
	reply := l.waitForReply(l.startCall(l.cache, newGetOfRightKey(), time.Second))
	return reply.GetError() == nil && keys.GetVersion(reply.GetGetReply().GetValue()) == l.lostObject.Version
}

// requireErrorOrVersion outlasts the leases, and the restart of the stores that exit. The cache may forward to the new range.
func (l *lostCell) requireErrorOrVersion(expectedVersion uint64) {
	l.IsReplacedCellUninformed = false
	for deadline := l.Now() + 30*time.Second; l.Now() < deadline; l.RunFor(250 * time.Millisecond) {
		if reply := l.waitForReply(l.startCall(l.cache, newGetOfRightKey(), time.Second)); reply.GetError() == nil {
			require.Equal(l.t, expectedVersion, keys.GetVersion(reply.GetGetReply().GetValue()), "at %v", l.Now())
		}
	}
}

func TestReplacedCellThatHasBootedAloneStopsServingOnceItReachesTheRoot(t *testing.T) {
	l := newLostCell(t, nil)
	l.orderReplacement()
	version := l.finishReplacement()
	reports, _ := l.bootInIsolation()
	reports.stop()
	l.RunFor(4 * time.Second)
	l.requireErrorOrVersion(version)
}

func TestReplacedCellThatHasBootedAloneStopsServingOnceItReachesAnyCell(t *testing.T) {
	for _, hadRoot := range []bool{false, true} {
		t.Run(fmt.Sprint("hadRoot=", hadRoot), func(t *testing.T) {
			l := newLostCell(t, func(l *lostCell) {
				if hadRoot {
					rootKey, _ := keys.GetSystemSpan(0)
					l.requireSuccess(l.startMigrationOfRoute(l.Ranges.Find(rootKey), 2))
					l.RunFor(5 * time.Second)
				}
			})
			if hadRoot {
				require.Contains(t, l.rebuildCell(rebuild.Options{HasRoot: true}), "the old root range must be stopped. That range holds no objects")
			}
			l.orderReplacement()
			version := l.finishReplacement()
			// After the migrations, the stores' logs name those of cell 1. A cell that was founded with the root range knows none.
			l.holdFromLostStores(func(control *wire.Control) bool { return control == nil })
			_, queries := l.bootInIsolation()
			l.RunFor(5 * time.Second)
			require.True(t, l.isServingOldObject())
			queries.stop()
			l.RunFor(3 * time.Second)
			l.requireErrorOrVersion(version)
		})
	}
}

// A cache asks the stores of another cell itself while it reaches no cache of that cell, and keeps the route.
func TestCacheThatKnowsOfAReplacementUsesNoRouteOfThatCell(t *testing.T) {
	var cache *node
	l := newLostCellAmong(t, 3, func(l *lostCell) {
		cache = l.GetNodes(3, simulation.RoleCache)[0]
		for _, other := range slices.Concat(l.GetNodes(1, simulation.RoleCache), l.GetNodes(2, simulation.RoleCache)) {
			l.setLinkPartition(cache, other, true)
		}
		l.pollUntil("the cache reads from the stores of cell 2", func() bool {
			return l.waitForReply(l.startCall(cache, newGetOfRightKey(), time.Second)).GetError() == nil
		})
	})
	l.orderReplacement()
	version := l.finishReplacement()
	l.bootInIsolation()
	lookups := l.holdMessages(func(packet *simloop.Packet) bool {
		return packet.From == cache.Address && packet.Message.GetControl().GetLookupRange() != nil
	})
	for _, request := range []*wire.Message{newGetOfRightKey(), method.Put.Wrap(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: rightKey})} {
		for range 3 {
			require.NotNil(t, l.waitForReply(l.startCall(cache, request, 2*time.Second)).GetError())
		}
	}
	lookups.stop()
	l.RunFor(settleDelay)
	object, _ := l.getObject(cache, rightKey)
	require.Equal(t, version, object.Version)
}

// The client's endpoints still include the caches of cell 2, and it has used no key of that cell since the replacement.
func TestClientThatKnowsOfAReplacementCallsNoCacheOfThatCell(t *testing.T) {
	var client *simulation.Client
	l := newLostCell(t, func(l *lostCell) {
		client = l.NewClient()
		l.RunFor(settleDelay)
		for _, cache := range l.GetNodes(2, simulation.RoleCache) {
			cache.Kill()
		}
	})
	l.orderReplacement()
	l.finishReplacement()
	l.bootInIsolation()
	for _, cache := range l.GetNodes(1, simulation.RoleCache) {
		cache.Kill()
	}
	gets := l.observeMessages(func(packet *simloop.Packet) bool {
		return packet.Message.GetGet() != nil && slices.ContainsFunc(l.GetNodes(2, simulation.RoleCache), func(cache *node) bool { return cache.Address == packet.To })
	})
	l.reader = client
	for range 10 {
		_, failure := l.attemptGet(rightKey)
		require.NotNil(t, failure)
	}
	require.Empty(t, gets.packets)
}

// Cell 2 has the same disks and gets the same messages in both histories of each pair. The guarantees require service
// in the one without a replacement, so it also serves in the other. journal/lost-cells.md has the argument.
func TestBeyondFaultModelReplacedCellServesWhileItReachesNoOtherCell(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		for _, hasBooted := range []bool{false, true} {
			t.Run(fmt.Sprintf("isReplaced=%t,hasBooted=%t", isReplaced, hasBooted), func(t *testing.T) {
				l := prepareLostCell(t, 2)
				for _, lost := range l.listNodesOfCell(2) {
					for _, other := range l.listNodesOfCell(1) {
						l.setLinkPartition(lost, other, true)
					}
					if hasBooted {
						lost.CutPower()
					} else {
						lost.Suspend()
					}
				}
				if isReplaced {
					l.orderReplacement()
					l.finishReplacement()
					l.IsReplacedCellUninformed = true
				} else {
					cutPower(l.listNodesOfCell(1))
					l.RunFor(20 * time.Second)
				}
				for _, lost := range l.listNodesOfCell(2) {
					if hasBooted {
						lost.Start()
					} else {
						lost.Process.Wake()
						lost.Process.SynchronizeWallClock()
					}
				}
				l.pollUntil("the cell serves its data", l.isServingOldObject)
				l.requireSuccess(l.startCall(l.cache, method.Put.Wrap(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: rightKey}), callTimeout))
			})
		}
	}
}
