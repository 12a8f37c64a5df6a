// Package salvage tests "zephyr salvage" on damaged disks against the real history of their cluster.
package salvage

import (
	"archive/zip"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zephyrline/zephyr/internal/backup/backuptest"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "first seed of TestRandomHistories")
	seedCount      = flag.Uint64("seeds", 48, "number of seeds of TestRandomHistories")
	fixturePattern = flag.String("fixtures", "../scenarios/testdata/*.zip", "the disks of TestReleasedFormats")
	trialCount     = flag.Int("fixture-trials", 60, "number of salvages of each fixture")
)

const trialsPerCapture = 6

// storeImage is the disk of a store at one time.
type storeImage struct {
	name    string
	storeID uint32
	image   *vfs.MemFS
	// records are those of the ranges in its engine.
	records map[string]string
}

// capture is the disks of all stores at one time, with what was true then.
type capture struct {
	stores    []*storeImage
	committed map[entryID]bool
	// lastTerms has the highest term of each range's entries.
	lastTerms           map[uint64]uint64
	lossCount           int
	mayLoseAnotherStore bool
}

// history is a whole run of a cluster.
type history struct {
	*oracle
	captures []*capture
	// lacksStart means that the oracle has the time before the first capture only from the disks.
	lacksStart bool
	// finallyCommitted and lossCount are those at its end.
	finallyCommitted map[entryID]bool
	lossCount        int
}

type counts struct {
	histories, salvages, wholeBackups, parts, currentParts, electedParts, uncheckedParts, unprovenWrites, unprovenRecords atomic.Int64
}

func (c *counts) String() string {
	return fmt.Sprintf("%d histories, %d salvages (%d of all intact disks), %d parts (%d current, %d elected, and %d more unchecked), %d unproven writes, %d unproven records",
		c.histories.Load(), c.salvages.Load(), c.wholeBackups.Load(), c.parts.Load(), c.currentParts.Load(), c.electedParts.Load(), c.uncheckedParts.Load(),
		c.unprovenWrites.Load(), c.unprovenRecords.Load())
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}

func (h *history) captureDisks(c *simulation.Cluster) {
	captured := &capture{lastTerms: map[uint64]uint64{}, lossCount: c.CountLosses(), mayLoseAnotherStore: c.MayLoseAnotherStore()}
	for _, node := range c.GetNodes(0, simulation.RoleStore) {
		image := node.SaveDisk()
		identity, _ := member.ReadIdentity(image, path.Join(dataDirectory, member.IdentityFileName)) // A fault may have damaged it.
		h.addFirstRange(identity.GetBootstrap())
		captured.stores = append(captured.stores, &storeImage{node.Name, identity.GetNodeId(), image, h.addImage(image)})
	}
	for id := range h.entries {
		captured.lastTerms[id.rangeID] = max(captured.lastTerms[id.rangeID], id.position.Term())
	}
	captured.committed, h.captures = maps.Clone(h.committed), append(h.captures, captured)
}

// checkSalvages salvages each capture trialCount times.
func (h *history) checkSalvages(random *rand.Rand, trialCount int, counts *counts) error {
	h.finallyCommitted = h.listAncestors(h.committed)
	for index := range h.captures {
		for trial := range trialCount {
			if err := h.checkSalvage(random, index, trial == 0, counts); err != nil {
				return fmt.Errorf("capture %d, trial %d: %w", index, trial, err)
			}
		}
	}
	counts.histories.Add(1)
	return nil
}

// checkSalvage withholds and damages random disks of a capture, unless usesAllIntact is set.
func (h *history) checkSalvage(random *rand.Rand, captureIndex int, usesAllIntact bool, counts *counts) error {
	captured, older := h.captures[captureIndex], &capture{}
	if captureIndex > 0 {
		older = h.captures[random.IntN(captureIndex)]
	}
	withheldShare, damagedShare := pick(random, 0, 0, 0.3, 0.7), pick(random, 0, 0.3, 0.6, 1)
	if usesAllIntact {
		withheldShare, damagedShare = 0, 0
	}
	c := &check{history: h, capture: captured, isIntact: captured.lossCount == 0, counts: counts}
	var images []*vfs.MemFS
	var descriptions []string
	var oldCount int
	for _, stored := range captured.stores {
		if random.Float64() < withheldShare {
			continue
		}
		d := &givenDisk{storeImage: stored, fs: cloneImage(stored.image)}
		var olderImage *storeImage
		if index := slices.IndexFunc(older.stores, func(other *storeImage) bool { return other.name == stored.name }); index >= 0 {
			olderImage = older.stores[index]
		}
		for isDamaged := random.Float64() < damagedShare; isDamaged; isDamaged = random.IntN(2) == 0 {
			if err := d.addDamage(random, olderImage); err != nil {
				return err
			}
		}
		if d.mayBeOld {
			oldCount++
		}
		c.disks, c.isIntact = append(c.disks, d), c.isIntact && len(d.damages) == 0
		images, descriptions = append(images, d.fs), append(descriptions, fmt.Sprint(d.name, d.damages))
	}
	if !slices.ContainsFunc(c.disks, func(d *givenDisk) bool { return len(listIncarnations(d.fs)) > 0 }) {
		return nil
	}
	c.hasFewOldDisks = oldCount == 0 || oldCount == 1 && captured.mayLoseAnotherStore

	files := &backuptest.Repository{}
	if previous := pick(random, h.captures[:captureIndex+1]...).stores; random.IntN(4) == 0 {
		if stored := pick(random, previous...); len(listIncarnations(stored.image)) > 0 {
			descriptions = append(descriptions, "a previous backup from "+stored.name)
			if _, err := simulation.SalvageImages(files, []*vfs.MemFS{stored.image}); err != nil {
				return err
			}
		}
	}
	var err error
	if c.Salvaged, err = simulation.SalvageImages(files, images); err != nil {
		return fmt.Errorf("salvage %q: %w", descriptions, err)
	}
	counts.salvages.Add(1)
	if err := c.run(); err != nil {
		return fmt.Errorf("%w\ndisks: %q\nspans: %v", err, descriptions, c.Spans)
	}
	return nil
}

func checkSeed(seed uint64, counts *counts) error {
	h, random := &history{oracle: newOracle()}, rand.New(rand.NewPCG(seed, 100))
	drawDelay := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	var cluster *simulation.Cluster
	var awaitsAdminEntry bool
	err := simulation.RunObservedSeed(seed, simulation.Observer{
		Configure: func(options *simulation.Options) {
			options.Store.OpenEngine, options.Store.CheckpointBytes = h.openEngine, pick(random, 0, 2<<10, 8<<10, 32<<10)
		},
		Start: func(c *simulation.Cluster) {
			cluster = c
			// The captures follow a change or an import, the partition of a leader from its followers, and nothing in particular.
			c.After(drawDelay(time.Second), func() { awaitsAdminEntry = true })
			c.After(drawDelay(time.Second), func() {
				leader := c.FindNode(c.Ranges.Find(keys.Encode(simulation.Bucket, "key0")).GetLeaderStoreId())
				if leader == nil {
					return
				}
				for _, peer := range c.GetNodes(0, simulation.RoleStore) {
					c.SetPartition(leader.Address, peer.Address, true)
					c.After(2*time.Second, func() { c.SetPartition(leader.Address, peer.Address, false) })
				}
				c.After(drawDelay(2*time.Second), func() { h.captureDisks(c) })
			})
			c.After(drawDelay(4*time.Second), func() { h.captureDisks(c) })
		},
		InspectPacket: func(packet *simloop.Packet) bool {
			if h.addSentEntries(packet) && awaitsAdminEntry && random.IntN(3) == 0 {
				awaitsAdminEntry = false
				cluster.After(drawDelay(10*time.Millisecond), func() { h.captureDisks(cluster) })
			}
			return true
		},
	})
	if err != nil {
		return fmt.Errorf("the simulation: %w", err)
	}
	h.lossCount = cluster.CountLosses()
	return h.checkSalvages(random, trialsPerCapture, counts)
}

func TestRandomHistories(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	counts := &counts{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		group.Go(func() error {
			if err := checkSeed(seed, counts); err != nil {
				t.Errorf("seed %d: %v\nreplay: go test ./test/salvage -run TestRandomHistories -seeds 1 -first-seed %d", seed, err, seed)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Log(counts)
}

// The history of a fixture is what its disks have, and what its cluster commits after it has started from them.
func TestReleasedFormats(t *testing.T) {
	paths, err := filepath.Glob(*fixturePattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	counts := &counts{}
	for index, fixturePath := range paths {
		group.Go(func() error {
			h, err := runFixture(fixturePath)
			if err == nil {
				err = h.checkSalvages(rand.New(rand.NewPCG(uint64(index), 0)), *trialCount, counts)
			}
			assert.NoError(t, err, fixturePath)
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Log(counts)
}

func runFixture(fixturePath string) (*history, error) {
	archive, err := zip.OpenReader(fixturePath)
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	images, err := simulation.ReadFixtureDisks(archive)
	if err != nil {
		return nil, err
	}
	h := &history{oracle: newOracle(), lacksStart: true}
	options := simulation.Options{Store: store.Config{OpenEngine: h.openEngine}}
	for name := range images {
		if strings.HasPrefix(name, "store-") {
			options.StoreCount++
		} else if strings.HasPrefix(name, "witness-") {
			options.WitnessCount++
		}
	}
	c := simulation.NewCluster(1, options)
	defer c.Close()
	c.Filter = func(packet *simloop.Packet) bool {
		h.addSentEntries(packet)
		return true
	}
	for _, node := range c.Nodes {
		if image := images[node.Name]; image != nil {
			node.RestoreDisk(image)
		}
	}
	h.captureDisks(c)
	c.RunFor(10 * time.Second) // The fixtures were saved at that virtual time.
	c.StartAll()
	return h, c.WaitUntilConsistent()
}
