package lsm

import (
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/layout"
)

// The tests run with the zones of a store.

func openWithZones(options storage.Options) (storage.Engine, error) {
	options.Zones = layout.Zones
	l := computeLimits(options)
	l.maxStepCount = 3 // on any machine
	e, err := openEngine(options, l)
	if err != nil {
		return nil, err
	}
	return e, nil
}

func computeTestLimits(options storage.Options) limits {
	options.Zones = layout.Zones
	return computeLimits(options)
}
