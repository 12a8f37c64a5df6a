package splitpolicy

import (
	"bytes"
	"math"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Loads are relative to the load at which a range is hot.
const (
	// partLoad is the most load that a new range should have.
	partLoad = 0.5
	// minSeparatedLoad is the least load that is worth separating from an indivisible hot unit.
	minSeparatedLoad = 0.05
	// maxPartCount bounds the parts into which one split divides a span.
	maxPartCount = 16
	// quantileTolerance is the fraction of a part by which a split key may move to a lesser depth.
	quantileTolerance = 0.15
	// outlierFraction of a hot bucket's units, at each end, is ignored to find its hot prefix.
	outlierFraction = 0.02
	// partSlack is the fraction of a part by which the load may exceed a whole number of parts.
	partSlack = 0.01
	// maxHalvingUnitLoad is the largest indivisible fraction of a range's load that allows halving it.
	maxHalvingUnitLoad = 0.75
)

// chooseSplitKeys returns the split keys of a hot range whose load is units.
func chooseSplitKeys(d *wire.Descriptor, units []loadUnit) [][]byte {
	totalLoad := sumLoad(units)
	isSingleKey := slices.ContainsFunc(units, func(unit loadUnit) bool {
		return !unit.isStream && totalLoad-unit.load < minSeparatedLoad
	})
	if isSingleKey {
		return nil
	}
	var splitKeys [][]byte
	start, end := findHotBucket(units, totalLoad)
	if start < end {
		splitKeys = getIsolatingKeys(units[start:end])
	}
	for _, segment := range [][]loadUnit{units[:start], units[start:end], units[end:]} {
		splitKeys = append(splitKeys, splitAroundHotUnits(d, segment)...)
	}
	return convertToBoundaries(d, splitKeys)
}

// convertToBoundaries returns ascending, valid boundaries inside d for splitKeys, which may derive from
// the start of any scan.
func convertToBoundaries(d *wire.Descriptor, splitKeys [][]byte) [][]byte {
	for index, key := range splitKeys {
		splitKeys[index] = keys.TruncateBoundary(key)
	}
	splitKeys = slices.DeleteFunc(splitKeys, func(key []byte) bool {
		return !routing.ContainsKey(d, key) || bytes.Equal(key, d.StartKey)
	})
	slices.SortFunc(splitKeys, bytes.Compare)
	return slices.CompactFunc(splitKeys, bytes.Equal)
}

// chooseHalvingKeys returns the key, if any, that best halves units, whose loads sum to at most 1. If one unit has
// most of the load and the range isHot, it returns the keys that give that unit a nearly empty range, which can move at once.
func chooseHalvingKeys(d *wire.Descriptor, units []loadUnit, isHot bool) [][]byte {
	index := slices.IndexFunc(units, func(unit loadUnit) bool { return unit.load > maxHalvingUnitLoad })
	if index < 0 {
		return convertToBoundaries(d, splitEvenly(units))
	}
	if !isHot {
		return nil
	}
	unit := units[index]
	end := append(bytes.Clone(unit.lastKey), 1)
	if unit.isStream {
		end = keys.GetPrefixEnd(getConstantPrefix(unit.firstKey, unit.lastKey))
	}
	return convertToBoundaries(d, [][]byte{unit.lastKey, end})
}

// getLoadShares returns the fraction of the load in each part that splitKeys delimit, or nil if
// there are none. A stream counts where it continues.
func getLoadShares(units []loadUnit, splitKeys [][]byte) []float64 {
	if len(splitKeys) == 0 {
		return nil
	}
	shares, totalLoad, part := make([]float64, len(splitKeys)+1), sumLoad(units), 0
	for _, unit := range units {
		for part < len(splitKeys) && bytes.Compare(splitKeys[part], unit.lastKey) <= 0 {
			part++
		}
		shares[part] += unit.load / totalLoad
	}
	return shares
}

// findHotBucket returns the index range of the bucket that has most of the load. It is empty if
// there is no such bucket.
func findHotBucket(units []loadUnit, totalLoad float64) (start, end int) {
	for ; start < len(units); start = end {
		prefix := getBucketPrefix(units[start].firstKey)
		for end = start + 1; end < len(units) && bytes.HasPrefix(units[end].firstKey, prefix); {
			end++
		}
		if sumLoad(units[start:end]) > totalLoad/2 {
			return start, end
		}
	}
	return 0, 0
}

// getIsolatingKeys separates the units of one bucket from other tenants, and from the cold keys
// around their common directory, which would slow the moves of its parts. The rest of the bucket gets a
// range too, so that a prefix that rolls over to the next date stays away from other tenants.
func getIsolatingKeys(units []loadUnit) [][]byte {
	start, end := getBucketPrefix(units[0].firstKey), keys.GetPrefixEnd(getBucketPrefix(units[len(units)-1].lastKey))
	if !slices.ContainsFunc(units, func(unit loadUnit) bool { return unit.isStream }) {
		outlierCount := int(outlierFraction * float64(len(units)))
		first, last := units[outlierCount].firstKey, units[len(units)-1-outlierCount].lastKey
		directoryLength := bytes.LastIndexByte(first[:getCommonLength(first, last)], '/') + 1
		start = first[:max(directoryLength, len(start))]
		return [][]byte{start, keys.GetPrefixEnd(start), end}
	}
	return [][]byte{start, end}
}

// splitAroundHotUnits gives each unit that fills a part a range of its own, and divides the load
// between those units evenly.
func splitAroundHotUnits(d *wire.Descriptor, units []loadUnit) (splitKeys [][]byte) {
	start := 0
	for index, unit := range units {
		if unit.load < partLoad {
			continue
		}
		before := units[start:index]
		// What precedes the stream in its tail range is the reads that follow the stream. Separating
		// them would have to be repeated every second.
		if isTailRange := unit.isStream && start == 0 && isEarlierStreamKey(d.StartKey, unit) && sumLoad(before) < 1; !isTailRange {
			splitKeys = append(splitKeys, splitEvenly(before)...)
			if unit.isStream {
				// The range after this key is nearly empty, so it can move at once.
				splitKeys = append(splitKeys, unit.lastKey)
			} else if sumLoad(before) >= minSeparatedLoad {
				splitKeys = append(splitKeys, getSeparator(units[index-1].lastKey, unit.firstKey))
			}
		}
		start = index + 1
		if sumLoad(units[start:]) >= minSeparatedLoad {
			splitKeys = append(splitKeys, getSeparator(unit.lastKey, units[start].firstKey))
		}
	}
	return append(splitKeys, splitEvenly(units[start:])...)
}

// isEarlierStreamKey reports whether startKey looks like the key of an earlier tail split of
// stream. The descriptor is the only record of that split that survives a move of the tail.
func isEarlierStreamKey(startKey []byte, stream loadUnit) bool {
	return bytes.HasPrefix(startKey, getConstantPrefix(stream.firstKey, stream.lastKey)) &&
		len(startKey) > len(getBucketPrefix(startKey))
}

// splitEvenly divides units into parts of at most about partLoad. Near each quantile it picks the
// boundary at the least depth, so that buckets and directories stay whole, and then the nearest.
func splitEvenly(units []loadUnit) (splitKeys [][]byte) {
	totalLoad := sumLoad(units)
	partCount := int(min(math.Ceil(totalLoad/partLoad-partSlack), maxPartCount))
	loadPerPart := totalLoad / float64(max(partCount, 1))
	// leftLoad is the load of units[:index].
	index, leftLoad := 0, 0.0
	for part := 1; part < partCount; part++ {
		var best []byte
		bestCost := math.Inf(1)
		for index < len(units)-1 && (best == nil || leftLoad < (float64(part)+quantileTolerance)*loadPerPart) {
			index, leftLoad = index+1, leftLoad+units[index].load
			left, right := units[index-1].lastKey, units[index].firstKey
			offset := leftLoad/loadPerPart - float64(part)
			if cost := float64(getCommonDepth(left, right)) + math.Abs(offset); offset >= -quantileTolerance && cost < bestCost {
				best, bestCost = getSeparator(left, right), cost
			}
		}
		if best != nil {
			splitKeys = append(splitKeys, best)
		}
	}
	return splitKeys
}
