package readpath

import (
	"slices"

	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// maxPooledValueBytes holds a full batch of typical objects.
const maxPooledValueBytes = 64 << 10

// readJob is the reads that one worker performs together.
type readJob struct {
	items []*Read
	cost  int
	kind  *kindQueue
	lookupBatch
	// The functions are bound once.
	runOnWorker, finish func()
	onLookedUp          func(values []byte)
}

func (j *readJob) run(source *Source) {
	for _, item := range j.items {
		if item.Request.Scan != nil {
			item.Response.Page, item.Err = source.config.Machine.Scan(item.Request.Scan, item.rangeEnd, item.pageBuffer, source.pageCache)
			if page := item.Response.Page; page != nil && item.Request.Scan.Filtered != nil && item.rangeVersion < clusterversion.V6 {
				page.ResumeKey = apply.GetVersion5Position(page.ResumeKey)
			}
		} else {
			j.addRead(item)
		}
	}
	if len(j.reads) > 0 {
		j.readAll(source.config.Engine)
	}
}

func (j *readJob) resetJob() {
	clear(j.items)
	j.items, j.cost = j.items[:0], 0
	j.reset()
}

// lookupBatch joins the keys of point reads, so that their CPU cache misses and disk reads overlap. The
// values are valid until reset.
type lookupBatch struct {
	reads   []*Read
	lookups []storage.Lookup
	values  []byte
}

func hasPendingLookup(lookups []storage.Lookup) bool {
	return slices.ContainsFunc(lookups, func(lookup storage.Lookup) bool { return !lookup.IsDone })
}

func (b *lookupBatch) addRead(item *Read) {
	b.reads, b.lookups = append(b.reads, item), append(b.lookups, item.memory.lookups...)
}

// readCached completes the lookups that do not need the disk.
func (b *lookupBatch) readCached(engine storage.Engine) {
	b.values = engine.TryGet(b.lookups, b.values)
	b.returnLookups()
}

// readAll completes all lookups. An error fails only the reads that it concerns.
func (b *lookupBatch) readAll(engine storage.Engine) {
	var err error
	b.values, err = engine.Get(b.lookups, b.values)
	if b.returnLookups(); err != nil {
		for _, item := range b.reads {
			_, item.Err = engine.Get(item.memory.lookups, nil)
		}
	}
}

func (b *lookupBatch) returnLookups() {
	lookups := b.lookups
	for _, item := range b.reads {
		lookups = lookups[copy(item.memory.lookups, lookups):]
	}
}

func (b *lookupBatch) reset() {
	clear(b.reads)
	clear(b.lookups)
	if b.reads, b.lookups, b.values = b.reads[:0], b.lookups[:0], b.values[:0]; cap(b.values) > maxPooledValueBytes {
		b.values = nil
	}
}
