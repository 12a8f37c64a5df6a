package admin

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/gen/zephyr/v1/zephyrv1connect"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func runInBubble(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func getStatuses(t *testing.T, service zephyrv1connect.AdminServiceHandler) []*zephyrv1.CellStatus {
	response, err := service.GetStatus(t.Context(), connect.NewRequest(&zephyrv1.GetStatusRequest{}))
	require.NoError(t, err)
	return response.Msg.Cells
}

func listDownNames(status *zephyrv1.CellStatus) (names []string) {
	for _, n := range status.Nodes {
		if !n.IsUp {
			names = append(names, n.Name)
		}
	}
	return names
}

func killNodes(cluster *simulation.Cluster, names ...string) {
	for _, name := range names {
		for _, node := range cluster.Nodes {
			if node.Name == name {
				node.Kill()
			}
		}
	}
}

func removeNode(t *testing.T, service zephyrv1connect.AdminServiceHandler, name string) (*zephyrv1.RemoveResponse, error) {
	response, err := service.Remove(t.Context(), connect.NewRequest(&zephyrv1.RemoveRequest{Node: name}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func TestRestartedCacheReportsACellWithoutAController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			killNodes(cluster, "store-1b", "witness-1d")
			cluster.GetNodes(1, simulation.RoleStore)[2].Process.Pause()
		})
		statuses := getStatuses(t, service)
		require.Len(t, statuses, 2)
		require.Contains(t, statuses[0].Error, "no majority")
		require.Equal(t, []string{"store-1b", "store-1c", "witness-1d"}, listDownNames(statuses[0]))
		require.EqualValues(t, 3, statuses[0].UnavailableRangeCount)
		require.Empty(t, statuses[1].Error)
		require.Empty(t, listDownNames(statuses[1]))

		for _, request := range []*zephyrv1.ListRangesRequest{{AllowPartial: true}, {AllowPartial: true, Bucket: "clips", Key: "a"}} {
			response, err := service.ListRanges(t.Context(), connect.NewRequest(request))
			require.NoError(t, err)
			require.Len(t, response.Msg.IncompleteCells, 1)
			require.Len(t, response.Msg.Ranges, 1)
			r := response.Msg.Ranges[0]
			require.Equal(t, "unavailable", r.State)
			require.Subset(t, r.DownNodes, []string{"store-1b", "store-1c"})
			require.Empty(t, r.Leader)
			require.True(t, r.IsLoadUnknown)
		}
	})
}

func TestKeysWithoutAReachableReplicaAreReported(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) { killNodes(cluster, "store-1a", "store-1b", "store-1c") })
		response, err := service.ListRanges(t.Context(), connect.NewRequest(&zephyrv1.ListRangesRequest{AllowPartial: true}))
		require.NoError(t, err)
		require.Empty(t, response.Msg.Ranges)
		require.Len(t, response.Msg.UnreportedSpans, 1)
	})
}

func TestStatusNamesTheJoinAddressesIfNoStoreAnswers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) { killNodes(cluster, "store-1a", "store-1b", "store-1c") })
		statuses := getStatuses(t, service)
		require.Len(t, statuses, 1)
		require.NotEmpty(t, statuses[0].Error)
		require.Contains(t, listDownNames(statuses[0]), "store-1a")
	})
}

func TestRangesOfHealthyCellsAreListedWhileACellIsDown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) { killNodes(cluster, "store-2a", "store-2b", "store-2c") })
		require.ElementsMatch(t, []string{"store-2a", "store-2b", "store-2c"}, listDownNames(getStatuses(t, service)[1]))
		response, err := service.ListRanges(t.Context(), connect.NewRequest(&zephyrv1.ListRangesRequest{AllowPartial: true}))
		require.NoError(t, err)
		require.Len(t, response.Msg.Ranges, 1)
		require.Equal(t, "healthy", response.Msg.Ranges[0].State)
		require.EqualValues(t, 2, response.Msg.IncompleteCells[0].Cell)

		response, err = service.ListRanges(t.Context(), connect.NewRequest(&zephyrv1.ListRangesRequest{Bucket: "clips"}))
		require.NoError(t, err)
		require.Len(t, response.Msg.Ranges, 1)
	})
}

func TestRemoveRetiresOnlyNodesThatAreDown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			killNodes(cluster, "store-2c", "witness-2a")
			cluster.RunFor(4 * time.Second)
		})
		for _, name := range []string{"store-2a", "witness-2b"} {
			_, err := removeNode(t, service, name)
			require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
			require.ErrorContains(t, err, "zephyr drain")
		}
		for _, name := range []string{"store-2c", "witness-2a"} {
			response, err := removeNode(t, service, name)
			require.NoError(t, err)
			require.Empty(t, response.RetirementError)
		}
		status := getStatuses(t, service)[1]
		require.NotContains(t, listDownNames(status), "store-2c")
		require.Contains(t, status.String(), "gets no further lease: an operator has removed it")
	})
}

func TestRemoveEndsTheWaitOfRestartedStores(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			killNodes(cluster, "store-1a", "store-1b", "store-1c", "witness-1c") // Three witnesses would prove that nothing is lost.
			for _, store := range cluster.GetNodes(1, simulation.RoleStore)[:2] {
				store.Start()
			}
		})
		status := getStatuses(t, service)[0]
		require.Contains(t, status.Error, "wait for evidence")
		require.Len(t, status.AwaitedStores, 1)
		require.Equal(t, "store-1c", status.AwaitedStores[0].Name)
		require.Equal(t, []string{"store-1a", "store-1b"}, status.AwaitedStores[0].WaitingStores)

		response, err := removeNode(t, service, "store-1c")
		require.NoError(t, err)
		require.Empty(t, response.UninformedStores)
		require.Empty(t, response.RetirementError)
		status = getStatuses(t, service)[0]
		require.Empty(t, status.Error)
		require.Empty(t, status.AwaitedStores)
		require.NotContains(t, listDownNames(status), "store-1c")
	})
}

func TestOutageWithASilentStoreIsCountedAndEndsWithOneRemove(t *testing.T) {
	for _, lostIndex := range []int{0, 1, 2} {
		t.Run(fmt.Sprint("lostIndex=", lostIndex), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				var lostName string
				service := startService(t, func(*simulation.Cluster) {}, func(cluster *simulation.Cluster) {
					killNodes(cluster, "witness-1c")
					stores := cluster.GetNodes(1, simulation.RoleStore)
					lostName = stores[lostIndex].Name
					for _, store := range stores {
						store.CutPower()
					}
					for _, store := range slices.Delete(stores, lostIndex, lostIndex+1) {
						store.Start()
					}
					cluster.RunFor(10 * time.Second)
				})
				status := getStatuses(t, service)[0]
				require.EqualValues(t, 3, status.RangeCount+status.SystemRangeCount)
				require.EqualValues(t, 3, status.AwaitedStores[0].RangeCount)
				require.EqualValues(t, 3, status.UnavailableRangeCount)

				response, err := removeNode(t, service, lostName)
				require.NoError(t, err)
				require.Empty(t, response.RetirementError)
			})
		})
	}
}

// The filter stands in for a store that waits, so that the test controls the reason.
func TestStatusNamesTheAwaitedStoreAndRemoveNeedsNoController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			stores := cluster.GetNodes(2, simulation.RoleStore)
			wait := &wire.RecoveryWait{Store: stores[1].GetMember(), RangeCount: 7, BlockingReason: "a mark shows a rollback"}
			killNodes(cluster, "store-2b", "store-2c")
			var request *wire.StoreRequest
			cluster.Filter = func(packet *simloop.Packet) bool {
				switch {
				case packet.From == "admin" && packet.To == "store-2a":
					request = packet.Message.GetStoreRequest().CloneVT()
				case packet.From != "store-2a" || packet.To != "admin":
				case request.GetDeclareLost().GetStoreId() == wait.GetStore().GetId() && request.GetDeclareLost() != nil:
					packet.Message.Body, wait = nil, nil
				case request.GetGetRecoveryStatus() != nil && wait != nil:
					packet.Message.Body = &wire.Message_RecoveryStatus{RecoveryStatus: &wire.RecoveryStatus{Waits: []*wire.RecoveryWait{wait}}}
				}
				return true
			}
		})
		awaited := getStatuses(t, service)[1].AwaitedStores
		require.Len(t, awaited, 1)
		require.Equal(t, "7 ranges on store-2a wait for store-2b, which may have writes that they lack. "+
			"It is never skipped without an operator: a mark shows a rollback. "+
			"Start store-2b, or run `zephyr remove store-2b` and accept losing what only it had.", awaited[0].Advice)

		response, err := removeNode(t, service, "store-2b")
		require.NoError(t, err)
		require.Contains(t, response.InformedStores, "store-2a")
		require.NotEmpty(t, response.RetirementError)
		require.Empty(t, getStatuses(t, service)[1].AwaitedStores)
	})
}

func TestFirstCallDuringAnOutageReportsAllCellsAndNames(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(*simulation.Cluster) {}, func(cluster *simulation.Cluster) { killNodes(cluster, "store-1a", "store-1b", "store-1c") })
		statuses := getStatuses(t, service)
		require.Len(t, statuses, 2)
		require.Equal(t, "witness-1a", statuses[0].Nodes[3].Machine, "only the controller has told the cache of it")
		require.Empty(t, statuses[1].Error)

		response, err := service.ListRanges(t.Context(), connect.NewRequest(&zephyrv1.ListRangesRequest{AllowPartial: true, IncludeSystem: true}))
		require.NoError(t, err)
		require.Len(t, response.Msg.UnreportedSpans, 2, "the root range and the user range")
	})
}

func TestRemoveIsIdempotent(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) { killNodes(cluster, "store-2c", "witness-2a") })
		for range 2 {
			time.Sleep(5 * time.Second)
			for _, name := range []string{"store-2c", "witness-2a"} {
				_, err := removeNode(t, service, name)
				require.NoError(t, err)
			}
		}
	})
}

func TestDrainOfANodeThatHasBeenRetiredIsFinished(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			cluster.Call(func(done func(*wire.Message)) {
				cluster.Operator.SetDraining(cluster.GetNodes(1, simulation.RoleWitness)[3], true, done)
			})
			killNodes(cluster, "witness-1d")
			cluster.RunFor(time.Minute)
		})
		response, err := service.Drain(t.Context(), connect.NewRequest(&zephyrv1.DrainRequest{Node: "witness-1d"}))
		require.NoError(t, err)
		require.True(t, response.Msg.IsFinished)
	})
}

func TestRemoveAcceptsOnlyACellWithoutARunningStore(t *testing.T) {
	for name, test := range map[string]struct {
		killed       []string
		request      *zephyrv1.RemoveRequest
		expectedCode connect.Code
	}{
		"lost":          {[]string{"store-2a", "store-2b", "store-2c"}, &zephyrv1.RemoveRequest{Cell: 2}, 0},
		"running store": {[]string{"store-2a", "store-2b"}, &zephyrv1.RemoveRequest{Cell: 2}, connect.CodeFailedPrecondition},
		"unknown":       {nil, &zephyrv1.RemoveRequest{Cell: 3}, connect.CodeNotFound},
		"with a node":   {nil, &zephyrv1.RemoveRequest{Cell: 2, Node: "store-2a"}, connect.CodeInvalidArgument},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				service := startService(t, func(cluster *simulation.Cluster) { killNodes(cluster, test.killed...) })
				_, err := service.Remove(t.Context(), connect.NewRequest(test.request))
				if test.expectedCode != 0 {
					require.Equal(t, test.expectedCode, connect.CodeOf(err))
					return
				}
				require.NoError(t, err)
				require.Contains(t, getStatuses(t, service)[0].String(), "declared cell 2 lost")
			})
		})
	}
}

// The filter stands in for a store that was down during the first command, and still waits.
func TestRepeatedRemoveByNameInformsAWaitingStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			wait := &wire.RecoveryWait{Store: cluster.GetNodes(2, simulation.RoleStore)[2].GetMember(), RangeCount: 1}
			killNodes(cluster, "store-2c")
			cluster.RunFor(5 * time.Second)
			cluster.Filter = func(packet *simloop.Packet) bool {
				if status := packet.Message.GetRecoveryStatus(); status != nil && packet.From == "store-2a" {
					status.Waits = []*wire.RecoveryWait{wait}
				}
				// In the simulation a name equals the address.
				for _, status := range packet.Message.GetControlResponse().GetGetStatus().GetCells() {
					for _, n := range slices.Concat(status.Nodes, status.DepartedNodes) {
						if n.Address == "store-2c" {
							n.Name = "name-of-store-2c"
						}
					}
				}
				return true
			}
		})
		for range 2 {
			response, err := removeNode(t, service, "name-of-store-2c")
			require.NoError(t, err)
			require.Contains(t, response.InformedStores, "store-2a")
		}
	})
}

// The filter stands in for a departed store of cell 1 that had the address of store-2c.
func TestRepeatedRemoveSparesAnotherNodeAtTheAddress(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			killNodes(cluster, "store-2c")
			cluster.RunFor(5 * time.Second)
			cluster.Filter = func(packet *simloop.Packet) bool {
				if cells := packet.Message.GetControlResponse().GetGetStatus().GetCells(); len(cells) == 1 && cells[0].Cell == 1 {
					cells[0].DepartedNodes = []*zephyrv1.NodeStatus{{Name: "old", Address: "store-2c", Role: "store", State: "removed"}}
				}
				return true
			}
		})
		response, err := removeNode(t, service, "old")
		require.NoError(t, err)
		require.Empty(t, response.InformedStores)
		require.Contains(t, listDownNames(getStatuses(t, service)[1]), "store-2c")
		require.Empty(t, getStatuses(t, service)[1].DepartedNodes)
	})
}

// The filter stands in for a dead store of cell 1, whose name and address store-2c has taken.
func startServiceWithReusedAddress(t *testing.T, killed ...string) zephyrv1connect.AdminServiceHandler {
	return startService(t, func(cluster *simulation.Cluster) {
		killNodes(cluster, killed...)
		cluster.Filter = func(packet *simloop.Packet) bool {
			if cells := packet.Message.GetControlResponse().GetGetStatus().GetCells(); len(cells) == 1 && cells[0].Cell == 1 {
				cells[0].Nodes = append(cells[0].Nodes, &zephyrv1.NodeStatus{Id: routing.NewNodeID(1, 99), Name: "store-2c", Address: "store-2c", Role: "store", State: "dead"})
			}
			return true
		}
	})
}

func TestDrainAndRemoveDistinguishTwoCellsNodesAtOneAddress(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startServiceWithReusedAddress(t)
		_, err := service.Drain(t.Context(), connect.NewRequest(&zephyrv1.DrainRequest{Node: "store-2c"}))
		require.ErrorContains(t, err, "cell 2 needs 3 nodes")
		_, err = removeNode(t, service, "store-2c")
		require.NoError(t, err)
		require.Empty(t, getStatuses(t, service)[1].DepartedNodes)
	})
}

func TestDrainRefusesAnAddressThatIsDownInTwoCells(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, err := startServiceWithReusedAddress(t, "store-2c").Drain(t.Context(), connect.NewRequest(&zephyrv1.DrainRequest{Node: "store-2c"}))
		require.ErrorContains(t, err, "is down in cells 1 and 2")
	})
}

func TestWitnessIsNotDrainedWithoutAController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var witness *simulation.Node
		service := startService(t, func(cluster *simulation.Cluster) {
			witnesses, userRange := cluster.GetNodes(1, simulation.RoleWitness), cluster.Ranges.FindByID(routing.FirstUserRangeID).Range
			witness = witnesses[slices.IndexFunc(witnesses, func(n *simulation.Node) bool { return routing.ContainsMember(userRange.Witnesses, n.GetID()) })]
			// The filter stands in for a range that keeps the witness, and has no replica on a reachable store.
			cluster.Filter = func(packet *simloop.Packet) bool {
				if description := packet.Message.GetStoreDescription(); description != nil {
					description.Replicas = slices.DeleteFunc(description.Replicas, func(route *wire.Route) bool { return !routing.IsSystem(route.Range) })
				}
				return packet.Message.GetStoreRequest().GetReconfigure() == nil
			}
			cluster.Call(func(done func(*wire.Message)) { cluster.Operator.SetDraining(witness, true, done) })
			cluster.RunFor(time.Second)
			killNodes(cluster, "store-1b", "store-1c")
		})
		nodes := getStatuses(t, service)[0].Nodes
		require.Equal(t, "draining", nodes[slices.IndexFunc(nodes, func(n *zephyrv1.NodeStatus) bool { return n.Name == witness.Name })].State)
	})
}

func TestReplacementWithoutTheRootRangeNamesTheRebuild(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		service := startService(t, func(cluster *simulation.Cluster) {
			killNodes(cluster, "store-2a", "store-2b", "store-2c")
			cluster.Filter = func(packet *simloop.Packet) bool {
				control := packet.Message.GetControl()
				return control == nil || control.Cell != 0
			}
		})
		_, err := service.Remove(t.Context(), connect.NewRequest(&zephyrv1.RemoveRequest{Cell: 2}))
		require.NoError(t, err)
		for range 5 { // The attempts end at different stores, and outlast the leases of cell 2.
			_, err = service.ReplaceCell(t.Context(), connect.NewRequest(&zephyrv1.ReplaceCellRequest{Cell: 2}))
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
			require.ErrorContains(t, err, `if that range was in cell 2, first run "zephyr rebuild --root --cell 1"`)
		}
	})
}
