package lsm

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/zephyrline/zephyr/internal/storage"
)

// The functions of this file decide what to merge, and have no effects. journal/merge-policy.md has
// the measurements behind the constants.
const (
	// idleDebtShare replaces limits.getDebtShare while there are no writes.
	idleDebtShare = 1.0 / 32
	// fullDiskDebtShare replaces it on a full disk. Otherwise the debt is at most the free space.
	fullDiskDebtShare = 1.0 / 256
	// cheapDebtShare is the share from which a merge writes at most two bytes for each byte of debt.
	cheapDebtShare = 1.0
	// A file is mostly dead below this share of live bytes. Its last extents may lie above any number
	// of base files, so copying them out is cheaper than merging them.
	minLiveShare = 0.25

	// Files grow with the tree, so that a step of a merge needs little of a small disk, and a large
	// tree has few files.
	targetFileCount = 256
	maxFileBytes    = 128 << 20
	// A region with more base extents is merged whatever its debt. Each snapshot of a small range adds some, and
	// every change of the tree takes time in their total number.
	maxRegionExtentCount = 16
)

// mergeJob replaces the records that runs have in span by their newest versions, in the oldest of
// the runs. It is done in steps that write one file each.
type mergeJob struct {
	span      storage.Span
	runs      runRange
	fileBytes int64
}

// sizeFunc returns about how many bytes an extent has in a span, and at least 1.
type sizeFunc func(*extent, storage.Span) int64

// region is what one merge into the base rewrites: adjacent base extents, usually one, the gap after
// them, and all delta above. A file that is mostly dead is a region too, of its own run alone.
type region struct {
	span      storage.Span
	runs      runRange
	baseBytes int64
	// deltaBytes is the size of the delta, and debtBytes estimates the disk space that the region takes
	// beyond its base: the delta, the records that it deletes or shrinks, and a share of the parts of files
	// that belong to no extent any more.
	deltaBytes, debtBytes int64
	isDamaged             bool
	// baseExtentCount is 0 in a transient zone, whose files are about to expire.
	baseExtentCount int
}

func (r region) getDebtShare() float64 { return float64(r.debtBytes) / float64(r.baseBytes+1) }

// planMerge divides the output into files of equal size, with some slack for the error of the estimate.
func (r region) planMerge(fileBytes int64) mergeJob {
	outputBytes := r.baseBytes + r.deltaBytes
	fileCount := max((outputBytes+fileBytes/2)/fileBytes, 1)
	return mergeJob{span: r.span, runs: r.runs, fileBytes: max(outputBytes/fileCount, fileBytes/2) * 9 / 8}
}

// chooseFileBytes returns the size of the new files of a tree with totalBytes.
func chooseFileBytes(totalBytes, minFileBytes int64) int64 {
	return min(max(totalBytes/targetFileCount, minFileBytes), maxFileBytes)
}

// listRegionStarts returns ascending keys. Base extents share a region until it has half a file.
func listRegionStarts(t tree, zones storage.Zones, fileBytes int64, getSize sizeFunc) (starts [][]byte) {
	for key := storage.AllKeys.Start; ; {
		zone := findNextZone(t, zones, key)
		if zone.IsEmpty() {
			return starts
		}
		starts, key = append(starts, zone.Start), zone.End
		var regionBytes int64
		for _, e := range t.getRun(baseID).selectExtents(zone) {
			if regionBytes >= fileBytes/2 {
				starts, regionBytes = append(starts, e.Start), 0
			}
			regionBytes += getSize(e, zone)
		}
	}
}

// findNextZone returns the first zone from key on that an extent overlaps, or an empty span.
func findNextZone(t tree, zones storage.Zones, key []byte) storage.Span {
	first := storage.AllKeys.End
	for _, r := range t {
		if index := r.search(key); index < len(r.extents) {
			first = storage.GetMinKey(first, storage.GetMaxKey(key, r.extents[index].Start))
		}
	}
	if bytes.Equal(first, storage.AllKeys.End) {
		return storage.Span{}
	}
	return zones.GetSpan(first)
}

// cutFile is a file that has lost some of its keys.
type cutFile struct {
	*file
	runID runID
	// liveBytes is an upper bound. With less, a copy might free nothing, and merges could cut and copy the file in turn for ever.
	liveBytes int64
	// spans covers the file's extents and no others, so rewriting them cuts no further file.
	spans []storage.Span
}

func (f *cutFile) getDeadBytes() int64 { return max(f.GetDataSize()-f.liveBytes, 0) }

func (f *cutFile) isMostlyDead() bool {
	return float64(f.liveBytes) < minLiveShare*float64(f.GetDataSize())
}

// listCutFiles omits the files of transient zones, whose rest is about to expire too.
func listCutFiles(t tree, zones storage.Zones) (files []*cutFile, byFile map[*file]*cutFile) {
	byFile = map[*file]*cutFile{}
	var previous *cutFile
	for id, e := range t.selectExtents(storage.AllKeys) {
		if e.isWhole || zones.GetZone(e.Start).IsTransient {
			previous = nil
			continue
		}
		f := byFile[e.file]
		if f == nil {
			f = &cutFile{file: e.file, runID: id}
			files, byFile[e.file] = append(files, f), f
		}
		if f.liveBytes += max(estimateMaxSize(e), 1); f == previous {
			f.spans[len(f.spans)-1].End = e.End
		} else {
			f.spans = append(f.spans, e.Span)
		}
		previous = f
	}
	return files, byFile
}

// listRegions returns the regions that tile t, and then the mostly dead files.
func listRegions(t tree, zones storage.Zones, fileBytes int64, getSize sizeFunc) []region {
	cutFiles, cutFilesByFile := listCutFiles(t, zones)
	starts := listRegionStarts(t, zones, fileBytes, getSize)
	regions := make([]region, 0, len(starts))
	for index, start := range starts {
		span := storage.Span{Start: start, End: zones.GetSpan(start).End}
		if index+1 < len(starts) {
			span.End = storage.GetMinKey(span.End, starts[index+1])
		}
		r := measureRegion(t, span, starts, cutFilesByFile, getSize)
		if !zones.GetZone(start).IsTransient {
			r.baseExtentCount = len(t.getRun(baseID).selectExtents(span))
		}
		regions = append(regions, r)
	}
	for _, f := range cutFiles {
		if !f.isMostlyDead() {
			continue
		}
		for _, span := range f.spans {
			count := int64(len(f.spans))
			regions = append(regions, region{
				span: span, runs: runRange{f.runID, f.runID}, isDamaged: f.isDamaged.Load(),
				baseBytes: f.liveBytes / count, debtBytes: f.getDeadBytes() / count,
			})
		}
	}
	return regions
}

// countRegions returns about how many regions span overlaps, and at least 1.
func countRegions(starts [][]byte, span storage.Span) int {
	first, _ := slices.BinarySearchFunc(starts, span.Start, bytes.Compare)
	last, _ := slices.BinarySearchFunc(starts, span.End, bytes.Compare)
	return last - first + 1
}

func measureRegion(t tree, span storage.Span, starts [][]byte, cutFiles map[*file]*cutFile, getSize sizeFunc) region {
	r := region{span: span, runs: allRuns}
	var deadBytes, overwrittenBytes, deletionCount, baseRecordCount float64
	for id, e := range t.selectExtents(span) {
		size := getSize(e, span)
		shareOfFile := min(float64(size)/float64(e.file.GetDataSize()+1), 1)
		r.isDamaged = r.isDamaged || e.file.isDamaged.Load()
		if f := cutFiles[e.file]; f != nil && !f.isMostlyDead() {
			deadBytes += float64(f.getDeadBytes()) * float64(size) / float64(f.liveBytes)
		}
		if id == baseID {
			r.baseBytes += size
			overwrittenBytes += e.overwrites.share * float64(size)
			baseRecordCount += shareOfFile * float64(e.file.RecordCount)
		} else {
			r.deltaBytes += size
			// A page counts for one region, but its deletions may be spread over many.
			if size < pageBytes {
				shareOfFile = min(pageBytes/float64(e.file.GetDataSize()+1), 1/float64(countRegions(starts, e.file.span)))
			}
			deletionCount += shareOfFile * float64(e.file.DeletionCount)
		}
	}
	// The mean size of a record is known at once. The samples follow later, and also hold for records above the mean.
	deletedBytes := float64(r.baseBytes) * min(deletionCount/(baseRecordCount+1), 1)
	r.debtBytes = int64(deadBytes + max(float64(r.deltaBytes)+deletedBytes, overwrittenBytes))
	return r
}

// environment is what decides about merges apart from the tree.
type environment struct {
	isIdle bool
	// availableBytes is the free disk space.
	availableBytes int64
	// cacheBytes is the memory that indexes and filters may take.
	cacheBytes int64
}

// basePlan is the merges into the base that are due.
type basePlan struct {
	// regions is in descending order of their share of debt.
	regions []region
	// debtBytes is that of the whole tree, and allowedBytes is its limit under load.
	debtBytes, allowedBytes int64
}

// planBaseMerges selects the regions with the highest share of debt until the debt of the others is
// within its limit, and all that are cheap to merge or have too many extents. Merging when the total exceeds a
// limit, and not when a region does, keeps the work even: under uniform writes all regions would
// reach their limits together.
func planBaseMerges(regions []region, fileBytes int64, l limits, env environment, filters filterBudget) (plan basePlan) {
	regions = slices.DeleteFunc(slices.Clone(regions), func(r region) bool { return r.isDamaged })
	var baseBytes int64
	for _, r := range regions {
		plan.debtBytes, baseBytes = plan.debtBytes+r.debtBytes, baseBytes+r.baseBytes
	}
	getAllowedBytes := func(debtShare float64) int64 { return int64(debtShare*float64(baseBytes)) + fileBytes/8 }
	debtShare := min(l.getDebtShare(baseBytes), filters.getMaxDebtShare(float64(plan.debtBytes)/float64(baseBytes+1)))
	plan.allowedBytes = min(getAllowedBytes(debtShare), max(env.availableBytes, getAllowedBytes(fullDiskDebtShare)))
	slices.SortStableFunc(regions, func(a, b region) int { return cmp.Compare(b.getDebtShare(), a.getDebtShare()) })
	excessBytes := plan.debtBytes - plan.allowedBytes
	if env.isIdle {
		excessBytes = max(excessBytes, plan.debtBytes-getAllowedBytes(idleDebtShare))
	}
	for _, r := range regions {
		if excessBytes > 0 && r.debtBytes > 0 || r.getDebtShare() >= cheapDebtShare && r.debtBytes >= fileBytes/8 || r.baseExtentCount > maxRegionExtentCount {
			plan.regions, excessBytes = append(plan.regions, r), excessBytes-r.debtBytes
		}
	}
	return plan
}

// chooseAdjacentRuns returns the indexes [first, last) of at least two runs to merge with each other,
// given the sizes of at least two.
//
// A byte must be rewritten until its run has grown from one flush to the whole delta. So the gain of
// a merge is the logarithm of that growth, summed over its bytes, and the choice has the highest gain
// for each written byte. Removing a run counts as well, as much as doubling flushBytes, so that
// small remainders of old runs are merged early.
func chooseAdjacentRuns(runBytes []int64, flushBytes int64) (first, last int) {
	bestScore := math.Inf(-1)
	for start := range runBytes {
		var totalBytes, sumOfLogarithms float64
		for end := start; end < len(runBytes); end++ {
			size := float64(runBytes[end] + 1)
			totalBytes, sumOfLogarithms = totalBytes+size, sumOfLogarithms+size*math.Log2(size)
			gain := totalBytes*math.Log2(totalBytes) - sumOfLogarithms + float64(int64(end-start)*flushBytes)
			if score := gain / totalBytes; end > start && score > bestScore {
				bestScore, first, last = score, start, end+1
			}
		}
	}
	return first, last
}

// selectCompacted returns the regions with delta in span if mergesDelta is set, and otherwise those of
// all mostly dead files.
func selectCompacted(regions []region, span storage.Span, mergesDelta bool) []region {
	return slices.DeleteFunc(regions, func(r region) bool {
		if mergesDelta {
			return r.deltaBytes == 0 || !r.span.Overlaps(span)
		}
		return r.runs == allRuns || r.isDamaged
	})
}

// canSkipDelta reports whether a new file goes straight to the base of t. That holds for appended
// records, which then expire without ever being rewritten.
func canSkipDelta(t tree, f *file, l limits) bool {
	return l.zones.GetZone(f.span.Start).IsAppended && f.DeletionCount == 0 && f.GetSize() >= l.minFileBytes/64 && !t.overlaps(f.span)
}
