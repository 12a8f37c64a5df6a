// Package layout tells the storage engine how a store's keys are divided.
package layout

import (
	"math"

	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// Zones is the value of storage.Options.Zones for the state of a store. It has a zone for each kind of
// local record, which is the second byte of its key, one for all system ranges, and one per keyspace.
var Zones = listZones()

func listZones() (zones storage.Zones) {
	addLocalZone := func(start ...byte) {
		zones = append(zones, storage.Zone{Start: start, IsCold: true, IsAppended: true, IsTransient: true})
	}
	addLocalZone(keys.LocalPrefix)
	for kind := range math.MaxUint8 + 1 {
		addLocalZone(keys.LocalPrefix, byte(kind))
	}
	zones = append(zones, storage.Zone{Start: []byte{keys.LocalPrefix + 1}, IsCold: true, IsAppended: true})
	for _, keyspace := range keys.Keyspaces {
		zones = append(zones, storage.Zone{Start: []byte(keyspace.Start), IsCold: keyspace.IsCold, HasPlainValues: keyspace.IsShortLived})
	}
	return zones
}
