package liveness

import wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"

// AnnounceDiskShortage tells the peers of shortage, which is nil once the store has space again.
func (t *Tracker) AnnounceDiskShortage(shortage *wire.DiskShortage) {
	t.diskShortage = shortage
	t.sendHeartbeats()
}

// GetDiskShortage returns that of the store itself or of a live peer, or nil.
func (t *Tracker) GetDiskShortage(storeID uint32) *wire.DiskShortage {
	if t.isSelf(storeID) {
		return t.diskShortage
	}
	if p := t.findPeer(storeID); p != nil && p.isLive {
		return p.link.GetHeartbeat().GetDiskShortage()
	}
	return nil
}

// HasDiskShortage reports whether GetDiskShortage may return one for any store.
func (t *Tracker) HasDiskShortage() bool {
	for _, p := range t.ordered {
		if p.link.GetHeartbeat().GetDiskShortage() != nil {
			return true
		}
	}
	return t.diskShortage != nil
}
