package cache

import (
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/event"
	"github.com/zephyrline/zephyr/internal/control/member"
)

// releaseTimeout bounds the wait for the controller to record a release. Without that, the
// registration expires.
const releaseTimeout = 500 * time.Millisecond

// registration is this process's lease with the controller of one cell, without which no loop asks
// that cell's witnesses. It runs on the first worker's loop.
//
// The controller revokes a witness once every registration has confirmed a roster without it. So a
// roster is confirmed, and the registration released, only after every loop has stopped asking.
// Checks in flight do not matter: their requests arrived before the confirmation, and so before
// any write that commits because of it.
type registration struct {
	loop    event.Loop
	cell    uint32
	workers []*worker
	link    *member.Link
	// onFirstGrant is called once every loop may ask the witnesses.
	onFirstGrant func()

	confirmedRosterVersion uint64
	// isEnding means that the loops receive no further grant, and isReleased that none has one.
	isEnding, isReleased bool
	// onRelease is set from the start of a release until the controller has recorded it, or the timeout.
	onRelease func()
}

// newRegistration registers with the cell of config.Node, on a link with the given configuration.
func newRegistration(workers []*worker, config member.LinkConfig, onFirstGrant func()) *registration {
	r := &registration{loop: workers[0].loop, cell: config.Node.Cell, workers: workers, onFirstGrant: onFirstGrant}
	addReport := config.FillHeartbeat
	config.FillHeartbeat = func(heartbeat *wire.Heartbeat, isFirst bool) {
		heartbeat.ConfirmedRosterVersion, heartbeat.ReleasesRegistration = r.confirmedRosterVersion, r.isReleased
		if addReport != nil {
			addReport(heartbeat, isFirst)
		}
	}
	observeResponse := config.OnResponse
	config.OnResponse = func(response *wire.HeartbeatResponse, sentSinceBoot time.Duration, sentWallTime time.Time) {
		r.handleResponse(response, sentSinceBoot, sentWallTime)
		if observeResponse != nil {
			observeResponse(response, sentSinceBoot, sentWallTime)
		}
	}
	r.link = member.NewLink(r.loop, config)
	return r
}

func (r *registration) handleResponse(response *wire.HeartbeatResponse, sentSinceBoot time.Duration, sentWallTime time.Time) {
	if response.RegistrationId == 0 {
		r.finishRelease()
	} else if !r.isEnding {
		granted := grant{response.RegistrationId, response.Roster, member.NewLease(response, sentSinceBoot, sentWallTime)}
		r.distributeGrant(granted, func() { r.confirmRoster(granted.roster.GetVersion()) })
	}
}

// distributeGrant calls done once every loop has applied granted, and has the cluster version.
func (r *registration) distributeGrant(granted grant, done func()) {
	identity := r.loop.GetIdentity()
	runOnWorkers(r.workers, func(w *worker, finish func()) {
		if identity.ClusterVersion > w.loop.GetIdentity().ClusterVersion {
			w.loop.SetIdentity(identity)
		}
		w.clusterVersion.Store(uint32(w.loop.GetIdentity().ClusterVersion))
		w.checker.grants.set(r.cell, granted)
		finish()
	}, done)
}

func (r *registration) confirmRoster(version uint64) {
	if r.confirmedRosterVersion == 0 {
		r.onFirstGrant()
	}
	if version > r.confirmedRosterVersion {
		r.confirmedRosterVersion = version
		r.link.ScheduleHeartbeat()
	}
}

// release ends the registration for good, and then calls done.
func (r *registration) release(done func()) {
	r.isEnding, r.onRelease = true, done
	r.distributeGrant(grant{}, func() {
		r.isReleased = true
		r.link.ScheduleHeartbeat()
		r.loop.After(releaseTimeout, r.finishRelease)
	})
}

func (r *registration) finishRelease() {
	if done := r.onRelease; done != nil {
		r.onRelease = nil
		done()
	}
}
