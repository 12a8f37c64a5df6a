package simulation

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
	if node.Role == RoleStore {
		if !i.losses.checkLossBudget() {
			return
		}
		i.losses.recordLoss(id)
	}
	if isChosen(random, 70) {
		i.crash(node)
	}
	node.DamageFile(filePath, damage)
}
