package witness

import (
	"time"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// An entry that is only in the log of a leader that is cut off can commit at any later time, and no
// witness knows of it. So a witness answers for a tag only within RenewalTimeout of a request that the
// range's leader has answered. Its bounds then cover every older entry that can still commit.
// Only checks cause such requests, so that an idle range stays idle.

const (
	// RenewalTimeout is how long a read may miss an entry that is in a log and will commit.
	RenewalTimeout = 20 * time.Second
	renewalDelay   = RenewalTimeout / 2
)

// findRenewed is findInitialized for a tag that has been renewed in time. sinceBoot is from after the check's arrival.
func (s *server) findRenewed(tag routing.Tag, sinceBoot time.Duration) *tagState {
	state := s.findInitialized(tag)
	if state == nil || sinceBoot-state.renewedAt < renewalDelay {
		return state
	}
	if s.initializer.request(state); sinceBoot-state.renewedAt >= RenewalTimeout {
		return nil
	}
	return state
}

// listPendingKeyHashes returns the keys of the entries that lack a witness quorum.
func (g *Gate) listPendingKeyHashes() (keyHashes []uint64) {
	for _, entry := range g.entries {
		if entry.isPending() {
			keyHashes = append(keyHashes, entry.announcement.KeyHashes...)
		}
	}
	return keyHashes
}
