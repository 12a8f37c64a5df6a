package httpapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/net/budget"
	"github.com/zephyrline/zephyr/internal/net/unary"
)

// singleCPU runs tasks in the order in which they become runnable. The backend's loop is one of them, and answers all the
// calls that it has without a queue wait.
type singleCPU struct {
	tasks chan func()
	// submitted belongs to the tasks.
	submitted                       []cpuCall
	successCount, quietFailureCount atomic.Int32
}

const cpuTimePerStep = 250 * time.Microsecond

type cpuCall struct {
	cpu     *singleCPU
	isQuiet bool
	ticket  *ticket
}

func (c cpuCall) Start(started unary.Ticket) {
	c.ticket = started.(*ticket)
	c.cpu.tasks <- func() {
		time.Sleep(cpuTimePerStep)
		if c.cpu.submitted = append(c.cpu.submitted, c); len(c.cpu.submitted) == 1 {
			time.AfterFunc(time.Millisecond, func() { c.cpu.tasks <- c.cpu.runLoop })
		}
		c.ticket.pause()
	}
}

func (c cpuCall) Refuse(*unary.Response) {
	if c.isQuiet {
		c.cpu.quietFailureCount.Add(1)
	}
}

// runLoop answers the calls once no further ones are being submitted, as a commit that lacks CPU does.
func (cpu *singleCPU) runLoop() {
	if len(cpu.tasks) > 0 {
		cpu.tasks <- cpu.runLoop
		return
	}
	for _, c := range cpu.submitted {
		c.ticket.recordGrant(&wire.Message{})
		c.ticket.resume()
		cpu.tasks <- func() {
			time.Sleep(cpuTimePerStep)
			cpu.successCount.Add(1)
			c.ticket.End()
		}
	}
	cpu.submitted = nil
}

func TestFloodThatWaitsOnlyForACPUFailsNoCallOfAQuietAccount(t *testing.T) {
	const capacity, callsPerStep, stepTime = int32(time.Second / (2 * cpuTimePerStep)), 80, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		g, cpu := newGate(budget.New(budget.Config{CapacityBytes: 4 * smallBudgetBytes})), &singleCPU{tasks: make(chan func(), 1<<16)}
		go func() {
			for task := range cpu.tasks {
				task()
			}
		}()
		defer close(cpu.tasks)
		offerLoad := func(seconds int) {
			for range time.Duration(seconds) * time.Second / stepTime {
				for index := range callsPerStep + 1 {
					call, body := cpuCall{cpu: cpu, isQuiet: index == 0}, `{"bucket":"flood"}`
					if call.isQuiet {
						body = `{"bucket":"quiet"}`
					}
					if !g.tryOffer(&connection{}, callShapes[putPath].estimateDemand([]byte(body), true, 0), call, nil) {
						call.Refuse(nil)
					}
				}
				time.Sleep(stepTime)
			}
		}
		offerLoad(4)
		cpu.successCount.Store(0)
		cpu.quietFailureCount.Store(0)
		offerLoad(5)
		successCount, quietFailureCount := cpu.successCount.Load(), cpu.quietFailureCount.Load()
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Zero(t, quietFailureCount)
		require.Greater(t, successCount, 5*capacity*9/10)
	})
}
