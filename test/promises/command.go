package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/localcluster"
)

const (
	// commandTimeout only turns a hang into a failure.
	commandTimeout = 10 * time.Minute
	// The runs that fail at their first call must outlast a fault.
	maxCommandFailures = 6
	commandRetryDelay  = 3 * time.Second
)

var maxKillDelays = []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second}

// firstCallFailure matches the error of a command whose first call has failed. That call has no retries, so
// that a wrong endpoint is reported at once.
var firstCallFailure = regexp.MustCompile(`^zephyr: .*list the (cells|ranges): `)

func (e *environment) newCommand(ctx context.Context, cluster *localcluster.Cluster, address string, arguments []string) *exec.Cmd {
	return exec.CommandContext(ctx, e.binaryPath, slices.Concat(arguments, []string{"--endpoint=" + address, "--certs-dir=" + cluster.CertificateDirectory()})...)
}

// runCommand repeats a zephyr command until it succeeds, and kills half of the runs after a random delay.
// A run may fail only at its first call, and only in the cluster that has faults.
func (e *environment) runCommand(cluster *localcluster.Cluster, random *rand.Rand, arguments ...string) error {
	_, _, err := e.completeCommand(cluster, random, nil, arguments)
	return err
}

// completeCommand is runCommand that also ends at an exit code of 1 with an output that finalFailure matches, unless that is nil.
func (e *environment) completeCommand(
	cluster *localcluster.Cluster, random *rand.Rand, finalFailure *regexp.Regexp, arguments []string,
) (output []byte, isSuccess bool, _ error) {
	var failures []error
	for len(failures) < maxCommandFailures {
		timeout := pickElement(random, []time.Duration{commandTimeout, pickDuration(random, pickElement(random, maxKillDelays))})
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		command := e.newCommand(ctx, cluster, pickElement(random, cluster.Endpoints()), arguments)
		output, err := command.CombinedOutput()
		isKilled := ctx.Err() != nil && timeout < commandTimeout
		cancel()
		switch {
		case err == nil, finalFailure != nil && command.ProcessState.ExitCode() == 1 && finalFailure.Match(output):
			e.report.addCount(groupCommands, arguments[0], 1)
			return output, err == nil, nil
		case isKilled:
			e.report.addCount(groupCommands, arguments[0]+" killed", 1)
		case cluster != e.cluster || !firstCallFailure.Match(output):
			return nil, false, fmt.Errorf("%v: %w\n%s", command.Args, err, output)
		default:
			failures = append(failures, fmt.Errorf("%v: %w\n%s", command.Args, err, output))
			e.report.addCount(groupCommands, arguments[0]+" failed", 1)
			e.report.logf("%v", failures[len(failures)-1])
			time.Sleep(commandRetryDelay)
		}
	}
	return nil, false, errors.Join(failures...)
}

// repeatTask runs task at least once, and then until ctx ends or task fails. The delay grows by
// delayStep with each run, which bounds the data of a long run.
func (e *environment) repeatTask(ctx context.Context, delayStep time.Duration, task func(number int) error) {
	for number := 1; ; number++ {
		if sleepFor(ctx, time.Duration(number)*delayStep); number > 1 && ctx.Err() != nil {
			return
		}
		if err := task(number); err != nil {
			e.report.addFindings(newFinding(promiseProgress, "%v", err))
			return
		}
	}
}
