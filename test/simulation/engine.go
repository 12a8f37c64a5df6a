package simulation

import (
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
)

// MemTableBytes is the store.Config.MemTableBytes of a simulated store.
const MemTableBytes = 1 << 20

// OpenEngine opens a storage engine without background work, so that a seed determines its files.
func OpenEngine(options storage.Options) (storage.Engine, error) {
	options.IsDeterministic = true
	return lsm.Open(options)
}

// OpenUncachedEngine is like OpenEngine, but every lookup seems to need the disk. So a store sends
// every read to a worker, where it races with the loop.
func OpenUncachedEngine(options storage.Options) (storage.Engine, error) {
	engine, err := OpenEngine(options)
	if err != nil {
		return nil, err
	}
	return uncachedEngine{engine}, nil
}

type uncachedEngine struct{ storage.Engine }

func (uncachedEngine) TryGet(_ []storage.Lookup, buffer []byte) []byte { return buffer }
