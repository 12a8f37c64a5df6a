package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
)

const (
	summaryInterval = time.Minute
	// Each unit of load is one contended lane and backgroundLanesPerUnit background lanes.
	backgroundLanesPerUnit = 4
)

var (
	contendedShape  = laneShape{writerCount: 3, readerCount: 3, httpShare: 0.4, meanThinkTime: 15 * time.Millisecond}
	backgroundShape = laneShape{writerCount: 1, readerCount: 1, meanThinkTime: 10 * time.Millisecond}
)

// requiredEvents are the kinds of cluster events without which a run proves too little. The
// faults that cause drains, revocations and retirements wait for those themselves.
var requiredEvents = []string{"split", "merge", "move"}

// runConfig configures a run.
type runConfig struct {
	// storeCount is that of each cell, or 0 for 5.
	storeCount int
	layout     string
	// hasLossyDisks puts the nodes' directories and the backups on a file system that can drop unsynced changes.
	hasLossyDisks bool
	binaryPath    string
	// previousBinaryPath, unless it is empty, is the release from which the run upgrades to binaryPath.
	previousBinaryPath string
	previousVersion    clusterversion.Version
	seed               uint64
	// Faults go on until each of faults has run once and duration has passed.
	faults      []fault
	duration    time.Duration
	maxHoldTime time.Duration
	loadUnits   int
	// preloadCount is the number of objects that are imported before the first fault.
	preloadCount int
	// losesCell ends the run with the loss and the restore of a cell.
	losesCell bool
	// containment, unless it is nil, replaces the load and the faults by those of the containment mode.
	containment *containmentConfig
}

// runCheck runs a cluster under load and faults, and adds what it finds to runReport.
func runCheck(ctx context.Context, config runConfig, runReport *report) error {
	if config.containment != nil {
		return runContainmentCheck(ctx, config, runReport)
	}
	e, err := startEnvironment(ctx, config, runReport)
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(config.seed, 0))
	if config.preloadCount > 0 {
		if err := e.runImport(forkRandom(random), "preload", config.preloadCount); err != nil {
			return errors.Join(err, e.Close())
		}
	}
	faultInjector := &injector{environment: e, random: forkRandom(random), maxHoldTime: config.maxHoldTime}
	stopLoad := e.startLoad(ctx, random, config.loadUnits)
	if config.previousBinaryPath == "" {
		err = faultInjector.runFaults(config)
	} else {
		err = faultInjector.runUpgrade(config)
	}
	faultInjector.logAction("stop the load")
	stopLoad()
	if err == nil {
		faultInjector.logAction("audit all keys")
		e.auditAllKeys()
		faultInjector.logAction("verify the replicas")
		err = e.verifyReplicas()
	}
	if err == nil && config.losesCell {
		err = faultInjector.loseAndRestoreCell()
	}
	if err != nil {
		runReport.addFindings(finding{promise: promiseProgress, summary: err.Error(), details: e.describeCluster()})
	}
	return e.Close()
}

// startLoad starts the lanes, audits, splits, imports and backups. stop returns once all is checked.
func (e *environment) startLoad(ctx context.Context, random *rand.Rand, unitCount int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	e.replayer = &replayer{ctx: ctx, endpoints: slices.Concat(e.httpEndpoints, e.nativeEndpoints), report: e.report}
	var workers sync.WaitGroup
	var lanes []*lane
	for index := range unitCount * (1 + backgroundLanesPerUnit) {
		l := &lane{environment: e, laneShape: backgroundShape, bucket: fmt.Sprintf("lane-%03d", index), random: forkRandom(random)}
		if index%(1+backgroundLanesPerUnit) == 0 {
			l.laneShape = contendedShape
		}
		l.garbage = newGarbageModel(l.bucket)
		lanes = append(lanes, l)
		workers.Go(func() { l.runRounds(ctx) })
	}
	if changeRandom := forkRandom(random); e.hasVersion(clusterversion.V5) {
		e.changes = newChangeModel()
		workers.Go(func() { e.runChangeLoad(ctx, changeRandom) })
		proxyRandom, lateRandom := forkRandom(random), forkRandom(random)
		workers.Go(func() { e.runLateWrites(ctx, lateRandom) })
		workers.Go(func() { e.disturbProxy(ctx, proxyRandom) })
		for index := range unitCount {
			owner := newBucketOwner(e, fmt.Sprint("owned-", index), forkRandom(random))
			workers.Go(func() { owner.runSteps(ctx) })
		}
	}
	splitRandom, importRandom, backupRandom := forkRandom(random), forkRandom(random), forkRandom(random)
	e.versions = &versionLane{environment: e}
	workers.Go(func() { e.splitRandomly(ctx, splitRandom, lanes) })
	workers.Go(func() { e.importRandomly(ctx, importRandom, lanes) })
	workers.Go(func() { e.backUpRepeatedly(ctx, backupRandom, lanes) })
	for _, source := range []*ledger{&e.ledger, &e.importLedger} {
		auditRandom := forkRandom(random)
		workers.Go(func() { e.auditRandomKeys(ctx, auditRandom, source) })
	}
	versionRandom := forkRandom(random)
	workers.Go(func() { e.versions.runRounds(ctx, versionRandom) })
	bulk := &bulkLane{environment: e, random: forkRandom(random)}
	workers.Go(func() { bulk.runRounds(ctx) })
	workers.Go(func() { e.countEvents(ctx) })
	workers.Go(func() { e.sampleMetrics(ctx) })
	return func() {
		cancel()
		workers.Wait()
		e.replayer.pending.Wait()
	}
}

// runFaults runs the faults in random order, again and again. It stops at the first finding, so
// that the nodes' logs end near its cause.
func (i *injector) runFaults(config runConfig) error {
	start, lastSummary := readClock(), readClock()
	for isFirstPass := true; ; isFirstPass = false {
		for _, f := range shuffleCopy(i.random, config.faults) {
			if len(i.report.getFindings()) > 0 || !isFirstPass && readClock()-start >= config.duration {
				return nil
			}
			if err := i.runFault(f); err != nil {
				return fmt.Errorf("fault %q: %w", f.name, err)
			}
			if readClock()-lastSummary >= summaryInterval {
				lastSummary = readClock()
				i.report.logf("so far:\n%v", i.report)
			}
		}
	}
}

func (e *environment) describeCluster() string {
	status, statusError := callAdmin(e.pickAdmin().GetStatus, &zephyrv1.GetStatusRequest{})
	ranges, rangesError := callAdmin(e.pickAdmin().ListRanges, &zephyrv1.ListRangesRequest{IncludeSystem: true})
	description := fmt.Sprintln(status, errors.Join(statusError, rangesError))
	for _, r := range ranges.GetRanges() {
		description += fmt.Sprintln(r)
	}
	return description
}
