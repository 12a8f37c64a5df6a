package replica

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/recovery"
)

// TestScripts runs the files in testdata. Each starts with a leaderless range on the stores 1, 2 and 3.
// A command is followed by the stores that it concerns, by default all that are up. Its output has one
// line per event, and an indented one per action. Every command takes these arguments:
//
//	quiet         prints nothing
//	only=(A, B)   prints only the lines that contain A or B
//
// The flag -rewrite replaces the expected output.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		g := newGroup()
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			g.transcript.Reset()
			c := scriptCommand{t, data}
			g.runCommand(c)
			return cmp.Or(c.filterOutput(g.transcript.String()), "ok")
		})
	})
}

type scriptCommand struct {
	t *testing.T
	*datadriven.TestData
}

func (c scriptCommand) getStrings(name string) []string {
	argument, _ := c.Arg(name)
	return argument.Vals
}

func (c scriptCommand) getNumbers(name string) (numbers []uint32) {
	for _, text := range c.getStrings(name) {
		number, err := strconv.ParseUint(text, 10, 32)
		require.NoError(c.t, err, c.Pos)
		numbers = append(numbers, uint32(number))
	}
	return numbers
}

// getNumber returns 0 if the command lacks the argument.
func (c scriptCommand) getNumber(name string) uint32 { return cmp.Or(c.getNumbers(name)...) }

func (c scriptCommand) filterOutput(output string) (filtered string) {
	patterns := c.getStrings("only")
	for line := range strings.Lines(output) {
		isMatch := slices.ContainsFunc(patterns, func(pattern string) bool { return strings.Contains(line, pattern) })
		if isMatch || len(patterns) == 0 && !c.HasArg("quiet") {
			filtered += line
		}
	}
	return filtered
}

func (g *group) runCommand(c scriptCommand) {
	var stores []*fakeStore
	for _, argument := range c.CmdArgs {
		if id, err := strconv.ParseUint(argument.Key, 10, 32); err == nil {
			stores = append(stores, g.stores[uint32(id)])
		}
	}
	if stores == nil {
		stores = g.listStores()
	}
	switch c.Cmd {
	case "stabilize": // [ticks=N] [no-witnesses]
		g.stabilize(stores, !c.HasArg("no-witnesses"))
		for range c.getNumber("ticks") {
			g.now += TickInterval
			for _, s := range stores {
				s.tick(false)
			}
			g.stabilize(stores, !c.HasArg("no-witnesses"))
		}
	case "elect":
		stores[0].expireElectionTimeout()
		g.stabilize(g.listStores(), true)
		g.transcript.Reset()
		stores[0].printf("%s", formatStatus(&stores[0].Replica))
	default:
		for _, s := range stores {
			s.runCommand(c)
		}
	}
}

func (s *fakeStore) expireElectionTimeout() {
	for range s.election.ticksLeft {
		s.tick(false)
	}
}

func (s *fakeStore) runCommand(c scriptCommand) {
	switch g := s.group; c.Cmd {
	case "status":
		s.printf("%s", formatStatus(&s.Replica))
	case "deliver":
		s.deliverMessages()
	case "drop-messages":
		s.inbox = nil
	case "sync":
		s.syncLog()
	case "witness":
		s.openGate()
	case "apply":
		s.applyEntries()
	case "tick": // [count=N] [has-waiting-requests]
		for range max(1, c.getNumber("count")) {
			s.tick(c.HasArg("has-waiting-requests"))
		}
	case "time-out":
		s.expireElectionTimeout()
	case "await-commit": // index=N
		s.execute(s.AwaitCommit(uint64(c.getNumber("index"))))
	case "finalize-upgrade":
		s.env.ClusterVersion = clusterversion.V5
	case "set-down", "set-up": // [long]
		s.isDown, s.hasExceededAbsenceTimeout = c.Cmd == "set-down", c.HasArg("long")
		for _, other := range g.listStores() {
			if other.execute(other.HandleLivenessChange(s.storeID, !s.isDown)); s.hasExceededAbsenceTimeout {
				other.execute(other.HandleAbsenceTimeout(s.storeID))
			}
		}
	case "roll-back-disk":
		g.startStore(s.storeID, newInitialState(), recovery.VoteConstraint{})
	case "admit": // [term=N floor=INDEX]
		term := uint64(c.getNumber("term"))
		s.execute(s.SetVoteConstraint(recovery.VoteConstraint{IsAdmitted: true, Term: term, Floor: routing.NewPosition(term, uint64(c.getNumber("floor")))}))
	case "send-snapshot": // to=STORE
		g.startStore(c.getNumber("to"), s.GetState(), recovery.VoteConstraint{IsAdmitted: true})
		s.execute(s.HandleSnapshotSent(c.getNumber("to"), true))
	default:
		require.NotNil(c.t, s.leader, "%s: store %d does not lead", c.Pos, s.storeID)
		s.execute(s.runLeaderCommand(c))
	}
}

func (s *fakeStore) runLeaderCommand(c scriptCommand) Actions {
	g, l, d := s.group, s.leader, s.GetDescriptor()
	switch call := (rpc.IncomingCall{ID: 1, Deadline: g.now + time.Minute}); c.Cmd {
	case "put": // key=KEY
		return l.Propose(&wire.Command{Writes: []*wire.Write{{Key: []byte(c.getStrings("key")[0])}}})
	case "start-read-round":
		return l.StartReadRound()
	case "transfer": // to=STORE
		return l.TransferTo(routing.FindReplica(d, c.getNumber("to")))
	case "verify":
		return l.Verify(call)
	case "reconfigure": // [stores=(...)] [witnesses=(...)] [leader=STORE] [rate=N]
		return l.Reconfigure(call, &wire.Reconfigure{
			Generation: d.Generation, LeaderStoreId: c.getNumber("leader"), IsForLoad: c.HasArg("rate"),
			Stores: newMembers(c.getNumbers("stores")...), Witnesses: newMembers(c.getNumbers("witnesses")...),
		}, float64(c.getNumber("rate")))
	case "set-rate": // rate=N
		return l.HandleRate(float64(c.getNumber("rate")))
	case "split": // [keys=(...)]
		var splitKeys [][]byte
		for _, key := range c.getStrings("keys") {
			splitKeys = append(splitKeys, []byte(key))
		}
		return l.Split(call, splitKeys)
	case "freeze":
		g.leftRoute = &wire.Route{Range: newNeighbor(testRangeID-1, "b", "c"), LeaderStoreId: 2}
		return l.Freeze(call, &wire.Freeze{Generation: d.Generation, Left: g.leftRoute.Range})
	case "unfreeze": // left-generation=N
		g.leftRoute.Range.Generation = uint64(c.getNumber("left-generation"))
		return l.Unfreeze(call, g.leftRoute.Range)
	case "commit-merge": // frozen-for=GENERATION
		right := newNeighbor(testRangeID+1, "x", "z")
		right.Generation, right.FrozenFor = 5, &wire.MergeIntent{LeftRangeId: testRangeID, LeftGeneration: uint64(c.getNumber("frozen-for"))}
		return l.CommitMerge(call, right)
	case "confirm-generations": // stores=(...)
		for _, confirmation := range s.confirmations {
			if slices.Contains(c.getNumbers("stores"), confirmation.Store.Id) {
				l.HandleGenerationConfirmed(confirmation)
			}
		}
	case "expire-merge-timer":
		g.now += freezeConfirmationTimeout
		return l.HandleMergeTimer()
	default:
		c.Fatalf(c.t, "unknown command %q", c.Cmd)
	}
	return s.getActions()
}

func newNeighbor(rangeID uint64, startKey, endKey string) *wire.Descriptor {
	d := newInitialState().Range
	d.RangeId, d.NextRangeId, d.StartKey, d.EndKey = rangeID, rangeID+1, []byte(startKey), []byte(endKey)
	return d
}
