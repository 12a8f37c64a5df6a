package promises

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// replayer sends answered writes again after up to maxRetryAge, by when their range may have
// failed over, split, merged or moved. A second application of a Delete has the same result, and
// shows in the lane's history instead.
type replayer struct {
	// ctx ends the delays.
	ctx       context.Context
	endpoints []endpoint
	report    *report
	pending   sync.WaitGroup
}

// scheduleReplay sends w, which has an answer, at a random time before deadline.
func (r *replayer) scheduleReplay(w *write, deadline time.Duration, random *rand.Rand) {
	request, answer := w.writeRequest, *w.findAnswer()
	r.pending.Go(func() {
		if sleepFor(r.ctx, pickDuration(random, deadline-readClock())); readClock() > deadline {
			return
		}
		replay := callWrite(pickElement(random, r.endpoints), writeTimeout, &request)
		r.report.addFindings(checkReplay(&request, answer, replay)...)
		r.report.addCount(groupOperations, "late replay", 1)
	})
}

func checkReplay(request *writeRequest, answer, replay call) []finding {
	if replay.code.isRetryable() || replay.result == answer.result {
		return nil
	}
	return []finding{
		newFinding(promiseAtMostOnce, "%s/%s: write %d got %v, and its replay %v", request.bucket, request.key, request.id, answer, replay),
	}
}
