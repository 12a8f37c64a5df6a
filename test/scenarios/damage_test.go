package scenarios

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/test/simulation"
)

// damageScenario has a store that holds the only copy of a write besides the leader's.
type damageScenario struct {
	*scenario
	leader, damaged, lagging *node
	// olderImage is the disk of damaged before the write, which is latest.
	olderImage *vfs.MemFS
	latest     simulation.Value
}

func newDamageScenario(t *testing.T) *damageScenario {
	s := &damageScenario{scenario: newScenario(t, frequentCheckpoints)}
	s.leader, s.damaged, s.lagging = s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	s.olderImage = s.damaged.SaveDisk()
	s.lagging.Kill()
	s.latest = s.putValue(leftKey)
	s.RunFor(settleDelay)
	return s
}

// requireNoOlderAnswer restarts the two followers while the leader is paused, so that they would
// form a majority without the write if the damaged one kept its ID and lost data.
func (s *damageScenario) requireNoOlderAnswer() {
	s.leader.Process.Pause()
	s.StartAll()
	s.RunFor(3 * time.Second)
	if value, failure := s.attemptGet(leftKey); failure == nil {
		require.Equal(s.t, s.latest, value)
	}
	s.leader.Process.Resume()
}

// requireQuarantine checks that a store has just given up its ID, and has kept the files in paths.
func (s *scenario) requireQuarantine(store *node, paths []string) {
	require.Zero(s.t, store.GetID())
	image := store.SaveDisk()
	for _, filePath := range paths {
		if strings.HasSuffix(filePath, ".table") {
			_, err := image.Stat(strings.Replace(filePath, "/state/", ".quarantined/state/", 1))
			require.NoError(s.t, err)
		}
	}
}

// The scenario is deterministic, so an index selects the same file in each run. checkOutcome then
// requires full replication with equal checksums.
func TestDamageToEveryFileOfAStore(t *testing.T) {
	var paths []string
	t.Run("list", func(t *testing.T) {
		t.Run("files", func(t *testing.T) { paths = newDamageScenario(t).damaged.ListFiles() })
	})
	require.Greater(t, len(paths), 10)
	for index, filePath := range paths {
		for name, damage := range map[string]simulation.FileDamage{
			"loss": simulation.LoseFile, "truncation": simulation.TruncateFile(0.6), "bit flip": simulation.FlipBit(0.01), "rollback": nil,
		} {
			t.Run(fmt.Sprint(index, " ", path.Base(filePath), " ", name), func(t *testing.T) {
				s := newDamageScenario(t)
				if damage == nil {
					damage = simulation.RollBackFile(s.olderImage)
				}
				s.damaged.CutPower()
				target := s.damaged.ListFiles()[index]
				s.damaged.DamageFile(target, damage)
				var remaining []string
				for _, other := range paths {
					if _, err := s.damaged.SaveDisk().Stat(other); err == nil {
						remaining = append(remaining, other)
					}
				}
				if s.damaged.Start(); s.damaged.GetID() == 0 {
					s.requireQuarantine(s.damaged, remaining)
				}
				s.requireNoOlderAnswer()
			})
		}
	}
}

func TestDamageAtEveryOffsetOfManifest(t *testing.T) {
	const offsetCount = 100
	s := newDamageScenario(t)
	s.damaged.CutPower()
	image, manifest := s.damaged.SaveDisk(), s.findFile(s.damaged, "TREE-*")
	for index := range offsetCount {
		fraction := float64(index) / offsetCount
		for _, damage := range []simulation.FileDamage{simulation.TruncateFile(fraction), simulation.FlipBit(fraction)} {
			s.damaged.RestoreDisk(image)
			s.damaged.DamageFile(manifest, damage)
			s.damaged.Start()
			require.Zero(t, s.damaged.GetID(), "fraction %v", fraction)
		}
	}
}

// findFile returns the last path of store whose name matches pattern.
func (s *scenario) findFile(store *node, pattern string) string {
	paths := s.findFiles(store, pattern)
	return paths[len(paths)-1]
}

func (s *scenario) findFiles(store *node, pattern string) []string {
	paths := slices.DeleteFunc(store.ListFiles(), func(filePath string) bool {
		isMatch, err := path.Match(pattern, path.Base(filePath))
		require.NoError(s.t, err)
		return !isMatch
	})
	require.NotEmpty(s.t, paths)
	return paths
}

func TestLossOfFileIsFoundAtBoot(t *testing.T) {
	for _, pattern := range []string{"IDENTITY", "data-*", "state", "log", "TREE-*"} {
		t.Run(pattern, func(t *testing.T) {
			s := newDamageScenario(t)
			d := s.getRoute(leftKey).Range
			s.damaged.CutPower()
			// A power loss may leave an older manifest beside the current one.
			for _, filePath := range s.findFiles(s.damaged, pattern) {
				s.damaged.DamageFile(filePath, simulation.LoseFile)
			}
			s.StartAll()
			require.Zero(t, s.damaged.GetID())
			s.requireRebuilt(s.damaged, d, s.latest)
			s.waitUntil("the quarantined data is removed", func() bool { return len(s.listFiles(s.damaged.SaveDisk(), dataDirectory, "data-")) == 1 })
		})
	}
}

// The removal of an older manifest is not synced, so a power loss may leave it beside the current one.
func TestLossOfManifestBesideAnOlderOne(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	leader, damaged, lagging := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	olderImage, olderManifest := damaged.SaveDisk(), s.findFile(damaged, "TREE-*")
	lagging.Kill()
	latest := s.putValue(leftKey)
	for range 3 { // Each checkpoint flushes the writes before it.
		s.putValue(rightKey)
		s.RunFor(settleDelay)
	}
	require.NotContains(t, damaged.ListFiles(), olderManifest)
	damaged.CutPower()
	for _, filePath := range s.findFiles(damaged, "TREE-*") {
		damaged.DamageFile(filePath, simulation.LoseFile)
	}
	damaged.DamageFile(olderManifest, simulation.RollBackFile(olderImage))
	require.Equal(t, []string{olderManifest}, s.findFiles(damaged, "TREE-*"))
	(&damageScenario{scenario: s, leader: leader, damaged: damaged, lagging: lagging, latest: latest}).requireNoOlderAnswer()
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestLossOfDirectoryIsFoundByCheckpoint(t *testing.T) {
	for _, pattern := range []string{"data-*", "state", "log"} {
		t.Run(pattern, func(t *testing.T) {
			s := newScenario(t, frequentCheckpoints)
			_, damaged, _ := s.getReplicas(leftKey)
			d := s.getRoute(leftKey).Range
			damaged.DamageFile(s.findFile(damaged, pattern), simulation.LoseFile)
			s.requireRebuilt(damaged, d, s.putValue(leftKey))
		})
	}
}

// No checkpoint follows the snapshot, so the older state still has all of its log.
func TestStateWithoutInstalledSnapshotIsRebuilt(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, follower, _ := s.getReplicas(leftKey)
	receiver := s.getSpareStores(leftKey)[0]
	older := receiver.SaveDisk()
	s.finishChange(s.startMove(leftKey, leader, follower, receiver))
	latest := s.putValue(leftKey)
	s.RunFor(settleDelay)

	receiver.CutPower()
	receiver.DamageFile(s.findFile(receiver, "state"), simulation.RollBackFile(older))
	receiver.Start()
	require.Zero(t, receiver.GetID())
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestStateWithoutRecoveredRangeIsRebuilt(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 5})
	founders, lost, survivor := s.GetNodes(1, simulation.RoleStore)[:3], s.getSpareStores(leftKey), s.getLeader(leftKey)
	old := s.finishChange(s.startMove(leftKey, survivor, lost[0], lost[1]))
	s.putValue(leftKey)
	for _, store := range lost {
		store.Destroy()
	}
	s.RunFor(5 * time.Second)
	older := survivor.SaveDisk()
	recovery := &wire.StoreRequest_Recover{Recover: &wire.Recover{Stores: getMembers(founders), Witnesses: old.Witnesses}}
	s.requireSuccess(s.startStoreRequest(survivor, &wire.StoreRequest{RangeId: old.RangeId, Operation: recovery}, callTimeout))
	s.putValue(leftKey)
	require.NoError(t, s.WaitUntilConsistent())

	survivor.CutPower()
	survivor.DamageFile(s.findFile(survivor, "state"), simulation.RollBackFile(older))
	survivor.Start()
	require.Zero(t, survivor.GetID())
}

// The older state has the range that the store has since destroyed, and lacks its tombstone.
func TestStateWithDestroyedReplicaIsRebuilt(t *testing.T) {
	options := frequentCheckpoints
	options.StoreCount = 4
	s := newScenario(t, options)
	leader, follower, removed := s.getReplicas(leftKey)
	older := removed.SaveDisk()
	s.finishChange(s.startMove(leftKey, leader, follower, s.getSpareStores(leftKey)[0]))
	s.RunFor(settleDelay)
	require.Nil(t, s.readState(removed.SaveDisk(), s.getRangeID(leftKey)))

	removed.CutPower()
	removed.DamageFile(s.findFile(removed, "state"), simulation.RollBackFile(older))
	removed.Start()
	require.Zero(t, removed.GetID())
}

func TestOlderIdentityIsReplaced(t *testing.T) {
	s := newScenarioWithoutBootstrap(t, simulation.Options{})
	founder := s.GetNodes(1, simulation.RoleStore)[0]
	images := []*vfs.MemFS{founder.SaveDisk()}
	require.NoError(t, s.Bootstrap())
	s.controller.stop()
	images = append(images, founder.SaveDisk(), images[0])

	// The copies are of the current incarnation without its ID, and then of an earlier one with and without.
	for _, image := range images {
		s.putValue(leftKey)
		id := founder.GetID()
		founder.CutPower()
		founder.DamageFile(path.Join(dataDirectory, "IDENTITY"), simulation.RollBackFile(image))
		founder.Start()
		require.Zero(t, founder.GetID())
		require.NoError(t, s.WaitUntilConsistent())
		require.Greater(t, founder.GetID(), id)
		s.RunFor(settleDelay)
	}
}

func TestWitnessWithDamagedIdentityRejoins(t *testing.T) {
	for _, damage := range []simulation.FileDamage{simulation.LoseFile, simulation.TruncateFile(0), simulation.FlipBit(0.5)} {
		t.Run("", func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			witness := s.GetNodes(1, simulation.RoleWitness)[0]
			id := witness.GetID()
			witness.CutPower()
			witness.DamageFile(path.Join(dataDirectory, "IDENTITY"), damage)
			witness.Start()
			s.waitUntil("the witness has a new ID", func() bool { return witness.GetID() > id })
		})
	}
}

func TestReleasedDataWithoutStateIsRebuilt(t *testing.T) {
	for _, pattern := range []string{"state", "log", "marker.manifest.*"} {
		t.Run(pattern, func(t *testing.T) {
			s := newScenarioWithoutBootstrap(t, simulation.Options{})
			s.restoreFixture("testdata/v1.zip")
			damaged := s.GetNodes(1, simulation.RoleStore)[0]
			damaged.DamageFile(s.findFile(damaged, pattern), simulation.LoseFile)
			s.RunFor(fixtureAge)
			s.StartAll()
			require.Zero(t, damaged.GetID())
		})
	}
}
