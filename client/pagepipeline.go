package client

import "cmp"

// maxPendingPages bounds the pages of one pass that are being handled or acknowledged.
const maxPendingPages = 8

// pagePipeline handles and acknowledges the pages of one pass, while the next are listed. A page that continues a key waits
// for all earlier ones, so a key's changes are handled in order, and none leaves the queue before an earlier one.
type pagePipeline struct {
	// pending is oldest first.
	pending []pendingPage
	// lastKey is that of the last change that was added, as a bound of a Span.
	lastKey string
	// failed has the changes of the pages that have failed, and err the first of their errors.
	failed []Change
	err    error
}

type pendingPage struct {
	changes []Change
	result  chan error
}

// tryStart starts process for a page that is not empty, unless an earlier page has failed.
func (p *pagePipeline) tryStart(changes []Change, process func() error) bool {
	if encodeBound(&changes[0]) == p.lastKey {
		p.wait(0)
	}
	if p.wait(maxPendingPages - 1); p.err != nil {
		return false
	}
	added := pendingPage{changes, make(chan error, 1)}
	p.pending, p.lastKey = append(p.pending, added), encodeBound(&changes[len(changes)-1])
	go func() { added.result <- process() }()
	return true
}

// wait returns once at most maxCount pages are pending. It also removes the oldest ones that have ended.
func (p *pagePipeline) wait(maxCount int) {
	for ; len(p.pending) > maxCount || len(p.pending) > 0 && len(p.pending[0].result) > 0; p.pending = p.pending[1:] {
		if err := <-p.pending[0].result; err != nil {
			p.failed, p.err = append(p.failed, p.pending[0].changes...), cmp.Or(p.err, err)
		}
	}
}

// getLowestKey returns the bound below which all added changes have left the queue. tryStart has just returned true.
func (p *pagePipeline) getLowestKey() string { return encodeBound(&p.pending[0].changes[0]) }

func encodeBound(change *Change) string { return change.Bucket + "\x00" + change.Key }
