package lsm

import (
	"math/rand/v2"
	"slices"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/page"
	"github.com/zephyrline/zephyr/internal/storage/table"
)

const (
	// samplePageCount bounds the standard error of an extent's share at 1/8. The errors of extents cancel in the total.
	samplePageCount = 16
	// minSampledExtentCount and sampledExtentDivisor give the extents of one batch: 16, or one in 1,024 if that is more.
	minSampledExtentCount, sampledExtentDivisor = 16, 1024
)

// overwriteSample says how much of a base extent the delta has deleted or overwritten.
type overwriteSample struct {
	// share is of the extent's bytes. It can only grow until a merge replaces the extent.
	share float64
	// nextVersionNumber is that of the first version that share does not cover.
	nextVersionNumber uint64
}

// overwriteSampler measures the base bytes that the delta has made obsolete. A write does not read
// the record that it replaces, so the delta does not tell its size.
//
// It draws pages of the base, and not records of the delta, so that its error does not depend on the
// distribution of the sizes. It stores nothing, and a boot starts anew. merger.mutex guards it.
type overwriteSampler struct {
	engine *Engine
	// nextKey is the end of the last sampled extent. The batches go round the base from there.
	nextKey []byte
	// lookups and recordBytes have the keys and the decoded sizes of the records of one page. The other fields back them.
	lookups     []table.Lookup
	recordBytes []int
	records     page.Reader
	keys, value []byte
	files       []*table.File
}

// sampleBatch renews some of the samples that are older than the delta above them. It returns the mean increase of their shares.
func (s *overwriteSampler) sampleBatch() (addedShare float64) {
	t := s.engine.treeWriter.getTree()
	base := t.getRun(baseID)
	start, maxExtentCount, extentCount := base.search(s.nextKey), max(minSampledExtentCount, len(base.extents)/sampledExtentDivisor), 0
	for _, e := range slices.Concat(base.extents[start:], base.extents[:start]) {
		if extentCount == maxExtentCount || s.engine.lifetime.Err() != nil {
			break
		}
		if isSampleOutdated(e, t) {
			previousShare := e.overwrites.share
			s.sampleExtent(e)
			s.nextKey, extentCount, addedShare = e.End, extentCount+1, addedShare+e.overwrites.share-previousShare
		}
	}
	return addedShare / float64(max(extentCount, 1))
}

func isSampleOutdated(e *extent, t tree) bool {
	for _, newer := range t.getDelta().selectExtents(e.Span) {
		if newer.file.addedAt >= e.overwrites.nextVersionNumber {
			return !e.file.isDamaged.Load()
		}
	}
	return false
}

// sampleExtent keeps the previous share if a read fails.
func (s *overwriteSampler) sampleExtent(e *extent) {
	pin := &spanPin{spans: []storage.Span{e.Span}}
	v := s.engine.versions.pinSpans(pin)
	defer s.engine.versions.unpinSpans(pin)
	e.overwrites.nextVersionNumber = v.number + 1
	if v.tree.getRun(baseID).findExtent(e.Start) != e { // A flush has cut it, so pin may not cover its file.
		return
	}
	share, err := s.measureShare(e, v.tree.getDelta())
	if err != nil {
		s.engine.reportEstimateError(err)
		return
	}
	e.overwrites.share = share
}

// measureShare draws one page from each of samplePageCount equal parts of e. Fixed offsets could
// coincide with a period of the records' sizes.
func (s *overwriteSampler) measureShare(e *extent, delta tree) (float64, error) {
	start, end, err := e.file.estimateOffsets(e.Span)
	if err != nil {
		return 0, s.engine.damage.convertReadError(e, err)
	}
	pageCount := min(max((end-start)/pageBytes, 1), samplePageCount)
	random := rand.New(rand.NewPCG(e.file.Salt, e.file.Number))
	var shareSum float64
	for index := range pageCount {
		offset := start + int64((float64(index)+random.Float64())*float64(end-start)/float64(pageCount))
		if err := s.readPageRecords(e, offset); err != nil {
			return 0, s.engine.damage.convertReadError(e, err)
		}
		share, err := s.measureOverwrittenShare(delta)
		if err != nil {
			return 0, err
		}
		shareSum += share
	}
	return shareSum / float64(pageCount), nil
}

// readPageRecords sets lookups and recordBytes to the records that e has in the page at offset.
func (s *overwriteSampler) readPageRecords(e *extent, offset int64) error {
	firstKey, err := e.file.FindKeyAtOffset(offset)
	if err != nil {
		return err
	}
	var pages table.PageIterator
	pages.Open(e.file.File, firstKey, table.ScanOptions{})
	defer pages.Close()
	encoded, err := pages.Seek(firstKey)
	if err != nil {
		return err
	}
	records := &s.records
	if err := records.Reset(encoded); err != nil {
		return err
	}
	s.lookups, s.recordBytes, s.keys = s.lookups[:0], s.recordBytes[:0], s.keys[:0]
	for records.Next() {
		if key := records.Key(); e.Contains(key) {
			s.keys, s.value = append(s.keys, key...), records.AppendValue(s.value[:0])
			s.lookups, s.recordBytes = append(s.lookups, table.Lookup{Key: s.keys[len(s.keys)-len(key):]}), append(s.recordBytes, len(key)+len(s.value))
		}
	}
	return records.Err()
}

// measureOverwrittenShare returns the share of recordBytes for whose keys delta has a record or a deletion.
func (s *overwriteSampler) measureOverwrittenShare(delta tree) (float64, error) {
	s.files = s.files[:0]
	for index := range s.lookups {
		start := len(s.files)
		for _, r := range delta {
			if e := r.findExtent(s.lookups[index].Key); e != nil {
				s.files = append(s.files, e.file.File)
			}
		}
		s.lookups[index].Files = s.files[start:]
	}
	s.value = s.engine.files.Get(s.lookups, s.value[:0])
	var overwrittenBytes, totalBytes int
	for index := range s.lookups {
		lookup := &s.lookups[index]
		if lookup.Err != nil {
			return 0, s.engine.convertLookupError(delta, lookup)
		}
		if totalBytes += s.recordBytes[index]; len(lookup.Files) > 0 {
			overwrittenBytes += s.recordBytes[index]
		}
	}
	return float64(overwrittenBytes) / float64(max(totalBytes, 1)), nil
}
