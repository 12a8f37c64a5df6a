package scenarios

import (
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/simulation"
)

// rollBackTables gives the table files of store the content that they have in intact.
func rollBackTables(store *node, intact *vfs.MemFS) {
	for _, filePath := range store.ListFiles() {
		if path.Ext(filePath) == ".table" {
			store.DamageFile(filePath, simulation.RollBackFile(intact))
		}
	}
}

// The correct result has the latest value of leftKey. See journal/bug-salvage-of-two-disks-without-range-records.md.
func TestKnownBugTwoDisksWithoutRangeRecordsRegressAKey(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, current, lagging := s.getReplicas(leftKey)
	s.putValue(leftKey)
	s.waitForCheckpoints()
	outdated := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.RunFor(settleDelay)
	lagging.Kill()
	latest := map[string]simulation.Value{leftKey: s.putValue(leftKey)}
	s.waitForCheckpoints()
	current.Kill()
	for _, store := range []*node{current, lagging} {
		// The final checks of the scenario need a majority.
		defer rollBackTables(store, store.SaveDisk())
		s.damageTables(store, []byte("\x00a"))
	}
	s.requireSalvaged(latest, current)
	for _, stores := range [][]*node{{current, lagging}, {lagging, current}} {
		s.requireSalvaged(outdated, stores...)
		require.False(t, s.isSalvageComplete(stores...))
	}
}

// The correct count is 2. See journal/bug-summary-counts-cut-parts.md.
func TestKnownBugPartThatALaggingDiskDividesIsCountedTwice(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	_, current, lagging := s.getReplicas(leftKey)
	s.splitRange(splitKey)
	expected := map[string]simulation.Value{leftKey: s.putValue(leftKey), rightKey: s.putValue(rightKey)}
	s.RunFor(settleDelay)
	beforeMerge := lagging.SaveDisk()
	s.commitMerge(s.freezeRightRange())
	s.RunFor(settleDelay)
	lagging.Kill()
	for _, filePath := range lagging.ListFiles() {
		if name := path.Base(filePath); name == "state" || name == "log" {
			lagging.DamageFile(filePath, simulation.RollBackFile(beforeMerge))
		}
	}
	s.requireSalvaged(expected, current, lagging)
	var objectCount uint64
	for _, part := range s.salvageStores(current, lagging).Parts {
		objectCount += part.ObjectCount
	}
	require.EqualValues(t, 4, objectCount)
}
