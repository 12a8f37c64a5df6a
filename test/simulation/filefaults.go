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
	filePath := pick(random, paths...)
	damage := pick(random, LoseFile, TruncateFile(random.Float64()), FlipBit(random.Float64()), RollBackFile(pick(random, node.olderImages...)))
	// A log without its tail is an old disk, which nothing on the disk itself reveals.
	switch isRollback := holdsLogTail(filePath, paths); {
	case node.Role == RoleWitness && i.canLoseWitnessDisk():
	case node.Role == RoleStore && isRollback && i.canRollBackStore(false):
		i.losses.recordRollback(id)
	case node.Role == RoleStore && !isRollback && i.losses.checkLossBudget():
		i.losses.recordLoss(id)
	default:
		return
	}
	if isChosen(random, 70) {
		i.crash(node)
	}
	node.DamageFile(filePath, damage)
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
