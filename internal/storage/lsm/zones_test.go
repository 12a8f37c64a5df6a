package lsm

import (
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/layout"
)

// The tests run with the zones of a store.

func openWithZones(options storage.Options) (storage.Engine, error) {
	options.Zones = layout.Zones
	return Open(options)
}

func computeTestLimits(options storage.Options) limits {
	options.Zones = layout.Zones
	return computeLimits(options)
}
