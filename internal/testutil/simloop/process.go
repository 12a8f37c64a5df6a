package simloop

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

// wallEpoch is the wall clock of a process without skew when the world starts.
var wallEpoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// DefaultWorkDelay is how long the work of a call of Go takes in a new process.
var DefaultWorkDelay = Interval{50 * time.Microsecond, 500 * time.Microsecond}

// Process is one run of a program at an address. It is its own first loop.
type Process struct {
	*Loop
	*runState

	world   *World
	address string
	loops   []*Loop
	// conns holds the open connections of all loops, oldest first.
	conns []*conn
	// machine is nil for a process without costs.
	machine *machine
	// isHostDown is set by a crash that takes the machine along. Nothing answers at the address.
	isHostDown bool
	// successorAddress is the argument of PassAddressTo, or empty.
	successorAddress string
}

// runState is what all addresses of one process have in common. See AddAddress.
type runState struct {
	members   []*Process
	startedAt time.Duration
	// wallOffset outlives the process: the next one at the same address inherits it.
	wallOffset time.Duration
	// binaryVersion is the argument of SetBinaryVersion, or 0.
	binaryVersion clusterversion.Version

	isCrashed, isPaused bool
	// suspension is nil unless the process is suspended. stoppedDuration sums the earlier ones.
	suspension      *suspension
	stoppedDuration time.Duration
	// wallCorrection is the part of stoppedDuration that the wall clock has made up.
	wallCorrection time.Duration

	workDelay     Interval
	isWorkStalled bool
	// blockedWork became due while the process was paused or its work was stalled.
	blockedWork []func()
}

// StartProcess starts a process at address. It panics if one is still running there.
func (w *World) StartProcess(address string) *Process {
	state := &runState{startedAt: w.now, workDelay: DefaultWorkDelay}
	if previous := w.processes[address]; previous != nil {
		state.wallOffset = previous.wallOffset
	}
	return w.bindAddress(address, state)
}

// AddAddress returns a part of p with another address and its own loops. The two have the same clocks and the
// same disk, and they crash, pause and are suspended together.
func (p *Process) AddAddress(address string) *Process {
	return p.world.bindAddress(address, p.runState)
}

func (w *World) bindAddress(address string, state *runState) *Process {
	p := &Process{runState: state, world: w, address: address}
	p.Loop, state.members = p.AddLoop(), append(state.members, p)
	if previous := w.processes[address]; previous != nil {
		if !previous.isCrashed {
			panic("simloop: a process is still running at " + address)
		}
		previous.endTakeover()
	}
	w.processes[address] = p
	w.resumeLinks()
	return p
}

// AddLoop returns another loop of the process.
func (p *Process) AddLoop() *Loop {
	source := rand.NewPCG(p.world.random.Uint64(), p.world.random.Uint64())
	loop := &Loop{process: p, random: rand.New(source)}
	loop.iterate = loop.runIteration
	p.loops = append(p.loops, loop)
	return loop
}

// GetLoops returns the loops of the process, its own first.
func (p *Process) GetLoops() []*Loop { return p.loops }

// Address returns the address at which the process listens.
func (p *Process) Address() string { return p.address }

// IsCrashed reports whether Crash has been called.
func (p *Process) IsCrashed() bool { return p.isCrashed }

// IsPaused reports whether the process is between Pause and Resume, or Suspend and Wake.
func (p *Process) IsPaused() bool { return p.isPaused || p.suspension != nil }

// Crash ends the process: no further callback or work of it runs, and the messages of its current
// iteration are lost. With resetConnections its peers notice at once, as after SIGKILL. Without,
// the address is silent until the next process starts there, as after a power loss.
func (p *Process) Crash(resetConnections bool) {
	if p.isCrashed {
		return
	}
	p.isCrashed = true
	for _, member := range p.members {
		member.isHostDown = !resetConnections
		for _, c := range slices.Clone(member.conns) {
			c.unflushed = nil
			if resetConnections {
				c.Close()
			} else {
				c.markClosed()
			}
		}
	}
}

// Pause suspends the loops and the background work. Clocks and connections keep running.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a pause.
func (p *Process) Resume() {
	p.isPaused = false
	p.continueRunning()
}

func (p *Process) continueRunning() {
	for _, member := range p.members {
		for _, loop := range member.loops {
			loop.scheduleIteration()
		}
	}
	p.releaseWork()
}

// JumpWallClock moves the wall clock of the process, and of its successors, by offset.
func (p *Process) JumpWallClock(offset time.Duration) { p.wallOffset += offset }

// SetWorkDelay sets how long the work of each later call of Go takes.
func (p *Process) SetWorkDelay(delay Interval) { p.workDelay = delay }

// SetWorkStalled blocks or releases all background work, like a disk that hangs.
func (p *Process) SetWorkStalled(isStalled bool) {
	p.isWorkStalled = isStalled
	p.releaseWork()
}

func (p *Process) runWork(work func()) {
	switch {
	case p.isCrashed:
	case p.IsPaused() || p.isWorkStalled:
		p.blockedWork = append(p.blockedWork, work)
	default:
		work()
	}
}

func (p *Process) releaseWork() {
	for _, work := range p.blockedWork {
		p.world.After(p.world.Draw(p.workDelay), func() { p.runWork(work) })
	}
	p.blockedWork = nil
}

// pickListener returns a random loop that accepts connections, or nil.
func (p *Process) pickListener() *Loop {
	listeners := slices.DeleteFunc(slices.Clone(p.loops), func(loop *Loop) bool { return loop.listener == nil })
	if p.isCrashed || len(listeners) == 0 {
		return nil
	}
	return listeners[p.world.random.IntN(len(listeners))]
}
