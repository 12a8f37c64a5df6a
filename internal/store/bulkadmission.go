package store

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
)

// maxBulkWait bounds the wait of one step of a backup, import or restore. One account's flood must not stop a backup.
const maxBulkWait = admission.MaxStandingWait

// bulkStep is the element of the proposer's queue for each of proposer.bulkStarters. Its cost is 1, so that
// tryStartBulkStep can tell from the queue's cost whether a write waits.
var bulkStep = &writeBatch{}

func isBulkStep(request *wire.StoreRequest) bool {
	load := request.GetImport()
	return request.GetExportPart() != nil || request.GetUploadChunk() != nil || len(load.GetRecords()) > 0
}

// admitBulkStep calls start once no write waits, or after maxBulkWait.
func (p *proposer) admitBulkStep(request *wire.StoreRequest, start func()) {
	now := p.loop.Now()
	isFree := p.waiting.IsEmpty() && p.throttle.merges.GetDelay(now) == 0
	p.throttle.merges.Charge(len(request.GetImport().GetRecords())) // Files do not pass the merges.
	if isFree {
		start()
		return
	}
	p.bulkStarters = append(p.bulkStarters, start)
	p.waiting.Push(admission.Work{Class: admission.ClassBackground, Cost: 1, Deadline: now + maxBulkWait}, bulkStep, now)
	p.server.Schedule()
}

func (p *proposer) tryStartBulkStep() admission.Verdict {
	if p.waiting.GetCost() > len(p.bulkStarters) || p.throttle.merges.GetDelay(p.loop.Now()) > 0 {
		return admission.FlowPaused
	}
	p.startBulkStep()
	return admission.Started
}

func (p *proposer) startBulkStep() {
	start := p.bulkStarters[0]
	p.bulkStarters[0], p.bulkStarters = nil, p.bulkStarters[1:]
	start()
}
