package backup

import (
	"time"

	"github.com/zeebo/xxh3"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// scrubInterval is how often all files of a part are verified.
const scrubInterval = 7 * 24 * time.Hour

// verificationPolicy selects the files that a backup reads before it reuses them. The zero value selects all.
type verificationPolicy struct {
	// numbers are those of the existing backups, in ascending order.
	numbers              []uint32
	previousStart, start time.Time
	// trustedNumber is the newest backup whose files are read only once per scrubInterval.
	trustedNumber uint32
}

// LimitVerification makes an online job read only some of the files that it reuses. It must precede PlanOnline, and
// keepCount is the later argument of [Prune].
//
// A backup takes files only from its predecessor. So a reused file that is no newer than the oldest backup is in
// every backup, and its damage would spare none. All other files are read if a backup is going to be deleted.
// Each part of the new backup is therefore intact if that of a deleted one was.
func (j *Job) LimitVerification(keepCount int) {
	policy := &j.verification
	if policy.trustedNumber = j.manifest.Number; keepCount > 0 && len(policy.numbers) >= keepCount {
		policy.trustedNumber = policy.numbers[0]
	}
}

// getTrustedNumber returns 0 if the scrub of part has become due since the previous backup. The parts have different
// phases, so each backup reads a share of them that follows the time since the previous one.
func (p verificationPolicy) getTrustedNumber(part *zephyrv1.BackupPart) uint32 {
	phase := time.Duration(xxh3.Hash(part.Base.GetChecksum()) % uint64(scrubInterval))
	if !p.previousStart.Add(phase).Truncate(scrubInterval).Equal(p.start.Add(phase).Truncate(scrubInterval)) {
		return 0
	}
	return p.trustedNumber
}
