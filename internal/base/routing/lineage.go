package routing

import (
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// maxLineageLength lets a cache entry that is not read survive three splits.
const maxLineageLength = 4

// GetLineage returns the tags that d's keys have had since the last change of epoch that was not a
// split, oldest first. The last one is d's own.
func GetLineage(d *wire.Descriptor) []Tag {
	var lineage []Tag
	for _, tag := range d.Lineage {
		lineage = append(lineage, Tag{RangeID: tag.RangeId, WitnessEpoch: tag.WitnessEpoch})
	}
	if len(lineage) == 0 || lineage[len(lineage)-1] != GetTag(d) {
		return []Tag{GetTag(d)}
	}
	return lineage
}

// SetLineage records in part that it results from a split of parent.
func SetLineage(part, parent *wire.Descriptor) {
	lineage := append(GetLineage(parent), GetTag(part))
	part.Lineage = nil
	for _, tag := range lineage[max(0, len(lineage)-maxLineageLength):] {
		part.Lineage = append(part.Lineage, &wire.Tag{RangeId: tag.RangeID, WitnessEpoch: tag.WitnessEpoch})
	}
}
