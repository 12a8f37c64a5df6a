package controller

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// restoreVersionPublisher has every cell commit the version of a restore before a range adopts it. A recovery
// from a survivor that has missed the restore must start above it, and any cell can come to make that recovery.
type restoreVersionPublisher struct {
	cell *cellController
	// publishedVersion is soft state. Every cell that is not declared lost has committed it.
	publishedVersion uint64
	isPublishing     bool
}

func (p *restoreVersionPublisher) raiseRestoreVersion(version uint64) {
	if version > p.cell.members.record.RestoreVersion {
		p.cell.members.record.RestoreVersion = version
		p.cell.members.save()
	}
}

// publishVersion makes one attempt. The store asks again when its import is repeated.
func (p *restoreVersionPublisher) publishVersion(version uint64) {
	if version <= p.publishedVersion || p.isPublishing {
		return
	}
	c := p.cell
	p.isPublishing = true
	pendingCount, hasFailed := 1, false
	finishCell := func(isCommitted bool) {
		hasFailed = hasFailed || !isCommitted
		if pendingCount--; pendingCount > 0 {
			return
		}
		if p.isPublishing = false; !hasFailed {
			p.publishedVersion = version
		}
	}
	for _, cell := range c.directory.listCells() {
		if cell.Id != c.term.Cell && !c.migrations.isCellLost(cell.Id) {
			pendingCount++
			control := &wire.Control{Cell: cell.Id, Body: &wire.Control_RaiseRestoreVersion{RaiseRestoreVersion: version}}
			c.rootClient.caller.Call(control, offerTimeout, func(reply *wire.Message) { finishCell(reply.GetError() == nil) })
		}
	}
	c.restores.raiseRestoreVersion(version)
	c.storage.runAfterCommits(func() { finishCell(true) })
}
