package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/base/batching"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// Result describes the run of one seed.
type Result struct {
	// Digest is a hash of all messages and their times.
	Digest uint64
	// SuccessCount is the number of successful reads and writes in the history.
	SuccessCount int
	// DescriptorCount is the number of descriptor generations that stores reported.
	DescriptorCount int
	// StoreLossCount is the number of stores that were wiped, rolled back or destroyed.
	StoreLossCount int
	// Duration is virtual time.
	Duration time.Duration
}

// RunSeed runs random clients, faults and range changes on a random cluster, and then repairs all
// faults. It returns an error unless the history is correct, the cluster serves again, and every
// range is fully replicated with equal checksums.
func RunSeed(seed uint64, log LogOptions) (Result, error) {
	return runSeedWith(seed, chooseOptions(rand.New(rand.NewPCG(seed, 0))), log)
}

// RunSeedWithPositionHolders is RunSeed for cells of six or seven stores.
func RunSeedWithPositionHolders(seed uint64, log LogOptions) (Result, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	options := chooseOptions(random)
	options.CellCount, options.StoreCount, options.ReplicationFactor = pick(random, 1, 1, 1, 1, 1, 2), pick(random, 6, 6, 7), 3
	return runSeedWith(seed, options, log)
}

// RunSeedWithVersions is RunSeed with further calls on version histories.
func RunSeedWithVersions(seed uint64, log LogOptions) (Result, error) {
	options := chooseOptions(rand.New(rand.NewPCG(seed, 0)))
	options.HasVersions = true
	return runSeedWith(seed, options, log)
}

// RunSeedWithAttachments is RunSeedWithVersions with attachments, scans and writes without versioning.
func RunSeedWithAttachments(seed uint64, log LogOptions) (Result, error) {
	options := chooseOptions(rand.New(rand.NewPCG(seed, 0)))
	options.HasVersions, options.HasAttachments = true, true
	return runSeedWith(seed, options, log)
}

func runSeedWith(seed uint64, options Options, log LogOptions) (result Result, err error) {
	if seed%2 == 0 {
		options.Store.OpenEngine = OpenUncachedEngine
	}
	if seed%5 == 0 { // The few simulated clients would seldom reach the longest interval.
		options.CacheIntake = batching.Stage{MaxInterval: batching.CacheIntake.MaxInterval, FullRate: 1}
	}
	options.Store.BackupPartBytes = int(seed % 5 * 8) // the default, or a few records
	if seed%importSeedInterval == 0 {                 // Otherwise the controller would merge the imported ranges that the stores split.
		options.Controller.Policy.MaxRangeBytes = options.Store.MaxRangeBytes
	}
	options.InitialVersion = initialVersions[seed%upgradeSeedInterval]
	chooseLayout(rand.New(rand.NewPCG(seed, 3)), &options)
	options.Log = log
	datagramFaults := chooseDatagramFaults(rand.New(rand.NewPCG(seed, 1)), &options)
	options.Cache.AssumesDenseLoad = isChosen(rand.New(rand.NewPCG(seed, 36)), 20)
	c := NewCluster(seed, options)
	if datagramFaults != nil {
		c.EnableDatagrams(*datagramFaults)
	}
	if seed%garbageSeedInterval == 1 {
		c.History.enableGarbage(rand.New(rand.NewPCG(seed, 2)))
	}
	if seed%updateSeedInterval == 4 && options.InitialVersion != clusterversion.V4 {
		c.History.updates = &updateHistory{rand.New(rand.NewPCG(seed, 9))}
	}
	if isChangeSeed(seed) {
		c.enableChanges(rand.New(rand.NewPCG(seed, 10)))
	}
	defer func() {
		result = Result{c.GetDigest(), c.History.CountSuccesses(), len(c.firstReports), c.losses.totalCount, c.Now()}
		if cause := recover(); cause != nil {
			// The state of the nodes is undefined, so they are not closed.
			err = fmt.Errorf("panic at %v: %v\n%s", c.Now(), cause, debug.Stack())
			return
		}
		c.Close()
	}()
	if err := c.Bootstrap(); err != nil {
		return result, err
	}
	if seed%importSeedInterval == 0 {
		c.NewImporter(minRandomUploadBytes)
	}
	if err = runFaultsAndRecover(c, seed%backupSeedInterval == 0 || options.HasVersions && seed%3 == 0); err == nil && seed%clockErrorSeedInterval == 0 {
		err = runClockError(c)
	}
	return result, errors.Join(c.History.Check(), err)
}

func runFaultsAndRecover(c *Cluster, takesBackups bool) error {
	c.SetLatency(pick(c.Rand(),
		simloop.Interval{Min: 50 * time.Microsecond, Max: 300 * time.Microsecond},
		simloop.Interval{Min: 500 * time.Microsecond, Max: 2 * time.Millisecond},
		simloop.Interval{Min: 50 * time.Microsecond, Max: 10 * time.Millisecond}))
	if isChosen(c.Rand(), 60) {
		c.barriers.startProbing(30 * time.Millisecond)
	}
	clients, garbageCollectors, changeConsumers := newWorkload(c), startCollectors(c), startConsumers(c)
	clients.versions = startVersionWorkload(clients)
	duration := pick(c.Rand(), 2*time.Second, 4*time.Second, 8*time.Second)
	if isChosen(c.Rand(), 2) {
		duration = 40 * time.Second // long enough for request records to expire
	}
	faults, changes := newInjector(c, duration), newChanger(c, clients.keys)
	imports := startImports(faults)
	if c.options.InitialVersion < clusterversion.Latest {
		c.After(duration/2, c.startFinalization)
	}
	if takesBackups {
		startBackups(clients)
	}
	c.RunUntil(func() bool { return c.Err() != nil }, duration)
	if takesBackups {
		if err := clients.checkSalvage(); err != nil {
			return err
		}
	}
	faults.stop()
	c.removeAwaitedStores()
	c.barriers.stopProbing()
	changes.isStopped = true
	if err := changes.cancelDrains(); err != nil {
		return err
	}
	if err := clients.stopAndCheckProgress(); err != nil {
		return err
	}
	if err := changeConsumers.stopAndCheck(); err != nil {
		return err
	}
	if err := garbageCollectors.stopAndCheck(); err != nil {
		return err
	}
	if err := imports.stopAndCheck(); err != nil {
		return err
	}
	if err := c.WaitUntil("the end of the upgrade", c.CheckUpgrade); err != nil {
		return err
	}
	if err := clients.versions.readAndCheck(); err != nil {
		return err
	}
	return c.WaitUntilConsistent()
}

func chooseOptions(random *rand.Rand) Options {
	options := Options{
		CellCount: pick(random, 1, 1, 1, 2), StoreCount: pick(random, 3, 4, 4, 5), WitnessCount: pick(random, 3, 4),
		CacheCount: pick(random, 1, 2, 2), LoopsPerCache: pick(random, 1, 2),
	}
	if options.StoreCount == 5 && isChosen(random, 25) {
		options.ReplicationFactor = 5
	}
	options.Store.WorkerCount = pick(random, 1, 4)
	options.Store.CheckpointBytes = pick(random, 0, 4<<10, 32<<10)
	options.Store.MaxRangeBytes = pick[uint64](random, 0, 0, 0, 2<<10)
	options.Store.MaxLogMemoryBytes = pick(random, 0, 1, 8<<10)
	options.Store.SnapshotChunkBytes = pick(random, 0, 512)
	options.Store.DeadTimeout = pick(random, longDeadTimeout, longDeadTimeout, shortDeadTimeout)
	options.Store.AbsenceDelay = pick(random, 100*time.Millisecond, time.Second, 5*time.Second)
	options.Witness.MaxSlotsPerRange = pick(random, 0, 0, 1, 2, 3)
	options.Witness.MemoryBytes = pick[int64](random, 0, 4<<10)
	options.Witness.TagIdleTimeout = pick(random, 0, 50*time.Millisecond)
	options.Controller.DeadTimeout = pick(random, 0, controller.MinDeadTimeout, controller.MinDeadTimeout, 2*controller.MinDeadTimeout)
	options.Controller.SuspectTimeout = options.Controller.DeadTimeout / 2
	options.Controller.LeaseDuration = pick(random, time.Second, time.Second, 2*time.Second)
	options.Controller.VerifyInterval = pick(random, 0, 0, 5*time.Second)
	options.Controller.Policy.MergeDelay = pick(random, 0, time.Second)
	options.Controller.Policy.CPUCapacity = pick[float64](random, 0, 500)
	options.Cache.MaxEntries = pick[int64](random, 0, 0, 0, 2, 4, -1)
	return options
}

// chooseLayout puts the caches into the processes of some or all stores in half of the seeds.
func chooseLayout(random *rand.Rand, options *Options) {
	if isChosen(random, 50) {
		options.ColocatesCaches, options.CacheCount = true, pick(random, 1, 2, 3)
	}
}

// chooseDatagramFaults returns nil for a run without datagrams. It may lower the request limit in
// options, so that a cache sheds one copy of a repeated write and applies the other.
func chooseDatagramFaults(random *rand.Rand, options *Options) *simloop.DatagramFaults {
	if isChosen(random, 50) {
		return nil
	}
	options.Cache.MaxInFlightCost = pick(random, 0, 0, 4) // One LIST exceeds this limit.
	return &simloop.DatagramFaults{
		LossProbability: pick(random, 0.01, 0.1, 0.3),
		ExtraDelay:      simloop.Interval{Max: pick(random, time.Millisecond, 20*time.Millisecond, 300*time.Millisecond)},
	}
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func isChosen(random *rand.Rand, percent int) bool { return random.IntN(100) < percent }

// sample returns count distinct elements of choices, in random order.
func sample[T any](random *rand.Rand, choices []T, count int) []T {
	shuffled := slices.Clone(choices)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:count]
}
