package lsm

import (
	"errors"
	"slices"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

// preloadBacklog paces the preloader between a merge that has time and one that is behind: each page
// that it has not read yet may cost a request a disk read.
const preloadBacklog = 0.5

// preloadStages is in the order of the disk reads that a cached byte saves.
var preloadStages = [...]func(*table.File, func(int) error) error{(*table.File).PreloadIndexes, (*table.File).PreloadPages}

// preloader fills the free memory of the cache from the files, after a boot and after an installation.
// Files bypass the kernel's cache, so requests would otherwise read them one page at a time.
type preloader struct {
	engine *Engine
	wake   signal
	pacer  *pacer
}

func (p *preloader) initialize(e *Engine) {
	p.engine, p.wake, p.pacer = e, newSignal(), e.newPacer(func() float64 { return preloadBacklog })
	p.wake.notify()
}

func (p *preloader) run() { p.engine.runOnSignal(p.wake, p.preloadTree) }

// preloadTree returns when the cache is full or has all files. Within a stage, newer runs come first.
func (p *preloader) preloadTree() {
	for stage := range preloadStages {
		// A merge may replace a file before its turn. The writer then caches the new one.
		for _, e := range p.engine.treeWriter.getTree().selectExtents(storage.AllKeys) {
			if e.file.preloadedStageCount != stage || p.engine.limits.zones.GetZone(e.Start).IsTransient {
				continue
			}
			// Requests and merges report any other failure to read a file.
			if err := p.preloadFile(e, stage); err != nil && !errors.Is(err, storage.ErrCorrupt) {
				return
			}
			e.file.preloadedStageCount++
		}
	}
}

func (p *preloader) preloadFile(e *extent, stage int) error {
	pin := &spanPin{spans: []storage.Span{e.file.span}}
	t := p.engine.versions.pinSpans(pin).tree
	defer p.engine.versions.unpinSpans(pin)
	if !slices.ContainsFunc(t, func(r run) bool { return r.hasFile(e.file) }) {
		return nil
	}
	return p.engine.damage.convertReadError(e, preloadStages[stage](e.file.File, p.pacer.reportWork))
}
