package splitpolicy

import (
	"bytes"
	"slices"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

const (
	// minRunLength makes the probability that unordered keys resemble a stream about 2^-24 per sample.
	minRunLength = 12
	// minStreamCorrelation separates a stream with some reordering from unordered keys whose prefix
	// rolled over, which have a correlation of at most 0.75.
	minStreamCorrelation = 0.85
	// The correlation of a reordered stream grows with the sampled period, and that of a mix with unordered keys
	// does not. driftPerSecond is over 3 standard deviations above the correlation of minDriftSampleCount unordered keys.
	driftPerSecond      = 0.2
	minDriftSampleCount = 256
)

// loadUnit is load that no split can divide: one key, or one stream of ascending keys.
type loadUnit struct {
	firstKey, lastKey []byte
	load              float64
	isStream          bool
}

// isSweep reports whether u is a stream that passes from bucket to bucket, as a bulk load does.
// Splitting would leave a trail of cold ranges behind it.
func (u loadUnit) isSweep() bool {
	return u.isStream && !bytes.HasPrefix(u.lastKey, getBucketPrefix(u.firstKey))
}

func isSingleStream(units []loadUnit) bool {
	totalLoad := sumLoad(units)
	return slices.ContainsFunc(units, func(unit loadUnit) bool { return unit.isStream && totalLoad-unit.load < minSeparatedLoad })
}

func sumLoad(units []loadUnit) (load float64) {
	for _, unit := range units {
		load += unit.load
	}
	return load
}

// writeSample is a written key and its rank of arrival, scaled to [0, 1).
type writeSample struct {
	key     []byte
	arrival float64
}

// buildLoadUnits distributes the loads over their samples, and returns disjoint units in key order.
// Samples outside d were taken before another split, and are ignored.
func buildLoadUnits(
	d *wire.Descriptor, period time.Duration, readKeys [][]byte, readLoad float64, writeKeys [][]byte, writeLoad float64,
) []loadUnit {
	var units []loadUnit
	for _, key := range readKeys {
		if routing.ContainsKey(d, key) {
			units = append(units, loadUnit{firstKey: key, lastKey: key, load: readLoad / float64(len(readKeys))})
		}
	}
	var writes []writeSample
	sampleLoad := writeLoad / float64(max(len(writeKeys), 1))
	for index, key := range writeKeys {
		if routing.ContainsKey(d, key) {
			units = append(units, loadUnit{firstKey: key, lastKey: key, load: sampleLoad})
			writes = append(writes, writeSample{key: key, arrival: float64(index) / float64(len(writeKeys))})
		}
	}
	slices.SortStableFunc(writes, func(a, b writeSample) int { return bytes.Compare(a.key, b.key) })
	for _, stream := range append(findStreams(writes), findDriftingDirectories(writes, period)...) {
		firstKey, lastKey := stream[0].key, stream[len(stream)-1].key
		// The stable sort also orders the samples of a single hot key by arrival.
		if float64(len(stream))*sampleLoad >= partLoad && !bytes.Equal(stream[len(stream)/4].key, stream[len(stream)*3/4].key) {
			units = append(units, loadUnit{firstKey: firstKey, lastKey: lastKey, isStream: true})
		}
	}
	return mergeOverlappingUnits(units)
}

func mergeOverlappingUnits(units []loadUnit) []loadUnit {
	slices.SortStableFunc(units, func(a, b loadUnit) int { return bytes.Compare(a.firstKey, b.firstKey) })
	var merged []loadUnit
	for _, unit := range units {
		if len(merged) == 0 || bytes.Compare(merged[len(merged)-1].lastKey, unit.firstKey) < 0 {
			merged = append(merged, unit)
			continue
		}
		last := &merged[len(merged)-1]
		last.load += unit.load
		last.isStream = last.isStream || unit.isStream
		if bytes.Compare(unit.lastKey, last.lastKey) > 0 {
			last.lastKey = unit.lastKey
		}
	}
	return merged
}

// findStreams returns the parts of samples, which are in key order, whose keys ascend over time.
//
// Such a part is a long run of samples from the first third of the period, followed by a long run
// from the last third. The middle third is ignored, which tolerates that much reordering.
func findStreams(samples []writeSample) (streams [][]writeSample) {
	type run struct {
		isLate                       bool
		firstIndex, lastIndex, count int
	}
	var runs []run
	for index, sample := range samples {
		isLate := sample.arrival >= 2.0/3
		if !isLate && sample.arrival >= 1.0/3 {
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1].isLate != isLate {
			runs = append(runs, run{isLate: isLate, firstIndex: index})
		}
		last := &runs[len(runs)-1]
		last.lastIndex, last.count = index, last.count+1
	}
	// Short runs between two long ones are samples that were reordered by more.
	runs = slices.DeleteFunc(runs, func(r run) bool { return r.count < minRunLength })
	for index := 0; index < len(runs); {
		first := index
		for index++; index < len(runs) && (runs[index].isLate || !runs[index-1].isLate); {
			index++
		}
		candidate := trimUnrelatedKeys(samples[runs[first].firstIndex : runs[index-1].lastIndex+1])
		if !runs[first].isLate && runs[index-1].isLate && isAscending(candidate, minStreamCorrelation) {
			streams = append(streams, candidate)
		}
	}
	return streams
}

// findDriftingDirectories returns the streams among samples that are reordered by about the whole period, as
// they are by the clients' queues under saturation. Within one directory, unordered keys have no trend at all.
func findDriftingDirectories(samples []writeSample, period time.Duration) (streams [][]writeSample) {
	minCorrelation := driftPerSecond * max(1, period.Seconds())
	for len(samples) > 0 {
		directory, count := getDirectory(samples[0].key), 1
		for count < len(samples) && bytes.Equal(getDirectory(samples[count].key), directory) {
			count++
		}
		// Several streams in one directory have such a trend too, and a split can separate them.
		if count >= minDriftSampleCount && isAscending(samples[:count], minCorrelation) && len(slices.Concat(findStreams(samples[:count])...)) < count*3/4 {
			streams = append(streams, samples[:count])
		}
		samples = samples[count:]
	}
	return streams
}

// getDirectory returns key up to its last slash, and at least its bucket.
func getDirectory(key []byte) []byte {
	return key[:max(bytes.LastIndexByte(key, '/')+1, len(getBucketPrefix(key)))]
}

// trimUnrelatedKeys drops the adjacent keys that joined the first or last run by chance.
func trimUnrelatedKeys(samples []writeSample) []writeSample {
	prefix := getConstantPrefix(samples[len(samples)/4].key, samples[len(samples)*3/4].key)
	for !bytes.HasPrefix(samples[0].key, prefix) {
		samples = samples[1:]
	}
	for !bytes.HasPrefix(samples[len(samples)-1].key, prefix) {
		samples = samples[:len(samples)-1]
	}
	return samples
}

// isAscending tests the Pearson correlation between the index of a sample and its arrival.
func isAscending(samples []writeSample, minCorrelation float64) bool {
	var meanArrival, covariance, indexVariance, arrivalVariance float64
	for _, sample := range samples {
		meanArrival += sample.arrival / float64(len(samples))
	}
	for index, sample := range samples {
		indexOffset, arrivalOffset := float64(index)-float64(len(samples)-1)/2, sample.arrival-meanArrival
		covariance += indexOffset * arrivalOffset
		indexVariance += indexOffset * indexOffset
		arrivalVariance += arrivalOffset * arrivalOffset
	}
	return covariance > 0 && covariance*covariance >= minCorrelation*minCorrelation*indexVariance*arrivalVariance
}
