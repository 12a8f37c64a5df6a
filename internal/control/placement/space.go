package placement

const (
	// A bin takes ranges for their bytes from one whose disks are fuller by maxFillGap of their capacity. While it is below
	// underfilledFraction of the mean fill, as a new one is, it also takes them from the bins above the mean.
	underfilledFraction = 0.9
	maxFillGap          = 0.1
	// recentBytesPerWriteRate is what one write per second stores in about five minutes. Sizes also jump with each
	// flush and merge, by sizeNoiseFraction of that.
	recentBytesPerWriteRate = 48 << 10
	sizeNoiseFraction       = 0.05
	// Below nearlyEmptyFraction of the mean fill, a bin does not wait for recent writes to end.
	nearlyEmptyFraction = 0.5

	// A range is split for space only if it has minSplitFraction of its source's bytes. From dominantFraction on, it is
	// split even if smaller ranges could move, because those belong to other tenants.
	minSplitFraction = 0.05
	dominantFraction = 1.0 / 3
	// The bins must differ by minSplitGapFactor times Policy.MinSplitBytes, so that a nearly empty cell splits nothing.
	minSplitGapFactor = 4
	// minScoreRatio is how far a move may fall behind a better one that has to wait.
	minScoreRatio = 0.5
)

// spaceNeed is which ranges of one bin another should take for their bytes.
type spaceNeed uint8

const (
	needsNoRange spaceNeed = iota
	// needsWrittenRanges limits the moves to the ranges whose recent writes explain the gap.
	needsWrittenRanges
	needsAnyRange
)

func getSpaceNeed(from, to *bin, meanFill float64) spaceNeed {
	if isMuchFuller(from, to) {
		return needsAnyRange
	}
	gap, minGap := from.getFill()-to.getFill(), minRelativeGap*from.getFill()
	if to.getFill() >= underfilledFraction*meanFill || from.getFill() <= meanFill || gap <= minGap {
		return needsNoRange
	}
	excessWrites := max(0, from.writes-to.writes*from.diskBytes/to.diskBytes)
	recentBytes := excessWrites*recentBytesPerWriteRate + min(from.sizeBytes, sizeNoiseFraction*from.writes*recentBytesPerWriteRate)
	switch {
	case gap-(recentBytes+from.negligibleBytes)/from.diskBytes > minGap:
		return needsAnyRange
	case to.getFill() < nearlyEmptyFraction*meanFill:
		return needsWrittenRanges
	}
	return needsNoRange
}

// spaceCandidate is a range with what its move or split would gain. The zero value is none.
type spaceCandidate struct {
	r     *Range
	score float64
}

func (c *spaceCandidate) keepBest(r *Range, score float64) {
	if score > c.score {
		*c = spaceCandidate{r, score}
	}
}

// shiftSpace plans one move from s that best closes the gap to the bin, and reports whether it did. If no
// range fits the gap, it may plan a split instead.
func (p *planner) shiftSpace(s source, to *bin, meanFill float64) (isPlanned bool) {
	from := s.getBin()
	need := getSpaceNeed(from, to, meanFill)
	if need == needsNoRange {
		return false
	}
	gapBytes := (from.getFill() - to.getFill()) * to.diskBytes
	minWritesPerByte := (1 - minRelativeGap) * from.writes / from.getFootprint()
	var best, ready, coarse spaceCandidate
	for _, r := range s.listRanges() {
		delta := s.getUsage(r)
		size := delta.getFootprint()
		score := size * (gapBytes - size)
		fits := isSpaceShiftUseful(from, to, delta) && s.hasSpace(to, r.SizeBytes)
		switch {
		case fits && score <= ready.score, !fits && size <= coarse.score:
		case need == needsWrittenRanges && delta.writes < minWritesPerByte*size, p.reserved[r.ID], r.IsHot(p.total), !s.isPermitted(r, to):
		case p.SaturatedLoad > 0 && r.isSmall() && !isMuchFuller(from, to): // The copy would cost more CPU than its bytes are worth.
		case !fits:
			coarse.keepBest(r, size)
		default:
			if best.keepBest(r, score); p.isMovable(r) && p.Now >= r.SettledAt && s.isReady(r, to, ForSpace) {
				ready.keepBest(r, score)
			}
		}
	}
	if coarse.r != nil && p.isWorthSplitting(s, coarse.r, to) && (best.r == nil || coarse.score >= dominantFraction*from.getFootprint()) {
		// The parts of the previous split may not have been reported yet.
		if !p.hasPendingChanges && !coarse.r.IsFluctuating && p.isMovable(coarse.r) {
			p.addSplit(coarse.r, ForSpace)
		}
		return false
	}
	if ready.r == nil || ready.score < minScoreRatio*best.score {
		return false
	}
	s.addShift(ready.r, to, ForSpace)
	return true
}

// isWorthSplitting reports whether r is large, and the smallest part that splits make of it could move to the bin.
func (p *planner) isWorthSplitting(s source, r *Range, to *bin) bool {
	from, whole := s.getBin(), s.getUsage(r)
	part := usage{replicaCount: whole.replicaCount, sizeBytes: whole.sizeBytes * splitFraction / 2}
	return r.SizeBytes >= p.policy.MinSplitBytes && whole.sizeBytes >= minSplitFraction*from.sizeBytes &&
		(from.sizeBytes/from.diskBytes-to.sizeBytes/to.diskBytes)*to.diskBytes/whole.replicaCount >= float64(minSplitGapFactor*p.policy.MinSplitBytes) &&
		isSpaceShiftUseful(from, to, part) && s.hasSpace(to, uint64(splitFraction*float64(r.SizeBytes)))
}
