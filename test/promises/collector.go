package promises

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	meanCollectionInterval = 400 * time.Millisecond
	// One entry in retainedEntryRatio stays in the queue for garbageRetention, through several faults.
	retainedEntryRatio = 32
	garbageRetention   = 30 * time.Second
)

// listGarbage requests each page from the endpoint that pickEndpoint returns. last is the last call.
func listGarbage(bucket string, maxEntries int, pickEndpoint func() endpoint) (l garbageListing, last call) {
	l.start = readClock()
	for pageToken := ""; ; {
		last = measureCall(writeTimeout, func(ctx context.Context) call {
			p := pickEndpoint().sendListGarbage(ctx, bucket, maxEntries, pageToken)
			l.entries, pageToken = append(l.entries, p.objects...), p.nextPageToken
			return p.call
		})
		if l.end = last.end; last.code != codeOK || pageToken == "" {
			return l, last
		}
	}
}

// collectGarbage lists the lane's queue and acknowledges most entries, until ctx ends.
func (s *session) collectGarbage(ctx context.Context) {
	for ; ctx.Err() == nil; sleepFor(ctx, pickDuration(s.random, 2*meanCollectionInterval)) {
		entries, _ := s.runGarbageListing()
		entries = slices.DeleteFunc(slices.Clone(entries), func(entry listedObject) bool {
			return s.random.IntN(4) == 0 || entry.writeID%retainedEntryRatio == 0 && time.Since(time.Unix(0, entry.modifiedAt)) < garbageRetention
		})
		for batch := range slices.Chunk(entries, 100) {
			attempt := measureCall(writeTimeout, func(ctx context.Context) call {
				return s.pickEndpoint().sendAckGarbage(ctx, s.round.bucket, batch)
			})
			s.lane.garbage.addAcknowledgement(attempt, batch...)
			if s.checkGarbageCall(attempt) != nil {
				break
			}
		}
	}
}

// runGarbageListing records and checks a listing. It returns no entries if a page has failed.
func (s *session) runGarbageListing() ([]listedObject, error) {
	l, last := listGarbage(s.round.bucket, pickElement(s.random, []int{7, 1000}), s.pickEndpoint)
	if err := s.checkGarbageCall(last); err != nil {
		return nil, err
	}
	s.lane.report.addFindings(s.lane.garbage.checkListing(l)...)
	s.lane.report.addCount(groupOperations, "garbage listing", 1)
	s.lane.report.addCount(groupProbes, "listed garbage entries", len(l.entries))
	s.lane.garbage.addEntries(l.end, l.entries...)
	s.round.garbageListings = append(s.round.garbageListings, l)
	return l.entries, nil
}

// checkGarbageCall returns an error if checked has failed, and reports one that is not retryable.
func (s *session) checkGarbageCall(checked call) error {
	if checked.code == codeOK {
		return nil
	}
	if !checked.code.isRetryable() {
		s.lane.report.addFindings(newFinding(promiseRetryableErrors, "garbage queue of %s: %v", s.round.bucket, checked))
	}
	return errors.New(checked.String())
}
