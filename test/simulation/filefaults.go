package simulation

import (
	"path"
	"slices"
	"strings"

	"github.com/zephyrline/zephyr/internal/control/member"
)

// damageFile loses, truncates, flips a bit of or rolls back one file or directory of a store or
// witness, which crashes first or keeps running.
func (i *injector) damageFile() {
	random := i.Rand()
	node := i.pickNodeWithRole(pick(random, RoleStore, RoleStore, RoleStore, RoleWitness))
	id := node.GetID()
	if id == 0 || node.hasDamagedFile() {
		return
	}
	paths := node.ListFiles()
	if len(paths) == 0 {
		return
	}
	node.olderImages = append(node.olderImages, node.SaveDisk())
	filePath, rollBack := pick(random, paths...), RollBackFile(pick(random, node.olderImages...))
	damage := pick(random, LoseFile, TruncateFile(random.Float64()), FlipBit(random.Float64()), rollBack)
	inject := func() {
		if i.isStopped || i.FindNode(id) != node || node.hasDamagedFile() || node.Role == RoleStore && !i.losses.canLoseStore() {
			return
		}
		if node.Role == RoleStore {
			i.losses.recordLoss(id)
		}
		if isChosen(random, 70) {
			i.crash(node)
		}
		node.DamageFile(filePath, damage)
	}
	if !holdsLogTail(filePath, paths) {
		inject()
		return
	}

	// As in rollBackStore, the peers must have persisted a mark within the lost part of the log.
	if damage = pick(random, LoseFile, rollBack); isLogSegment(filePath) {
		filePath = path.Dir(filePath)
	}
	i.repairAll()
	i.quietUntil = i.Now() + markPersistenceDelay + 1
	i.After(markPersistenceDelay, inject)
}

// holdsLogTail reports whether filePath, which is one of the sorted paths, is the newest segment of a
// log or a directory above it.
func holdsLogTail(filePath string, paths []string) bool {
	if isLogSegment(filePath) {
		return !slices.ContainsFunc(paths, func(other string) bool {
			return isLogSegment(other) && path.Dir(other) == path.Dir(filePath) && other > filePath
		})
	}
	return path.Base(filePath) == "log" || member.IsDataDirectoryName(path.Base(filePath))
}

func isLogSegment(filePath string) bool {
	return path.Base(path.Dir(filePath)) == "log" && !strings.HasSuffix(filePath, ".free")
}
