// Package checker verifies a benchmark's answers while it runs.
//
// The driver calls a Begin method before it sends a request and the matching End method after
// the answer arrives, so the interval that the checker sees contains the real one. An answer is a
// violation only if no order of the overlapping writes explains it. The checker keeps one small
// record for each key that the run writes and none for other keys. benchmarks/README.md lists the
// rules.
package checker

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zephyrline/zephyr/internal/bench/keyspace"
)

// Kind classifies violations.
type Kind string

// The kinds of violation.
const (
	// KindCorruptValue is an object that no put to its key produces.
	KindCorruptValue Kind = "corrupt_value"
	// KindPhantomValue is the object of a put that was never sent, was refused, or was
	// acknowledged with another version.
	KindPhantomValue Kind = "phantom_value"
	// KindStaleValue is an object that was overwritten before the request started.
	KindStaleValue Kind = "stale_value"
	// KindResurrectedKey is an object that was deleted before the request started.
	KindResurrectedKey Kind = "resurrected_key"
	// KindMissingKey is the absence of a key that existed throughout the request.
	KindMissingKey Kind = "missing_key"
	// KindVersionOrder is a put whose version does not exceed an earlier one of its key.
	KindVersionOrder Kind = "version_order"
	// KindCondition is a conditional put whose outcome contradicts the key's state.
	KindCondition Kind = "condition"
	// KindListShape is a page with a wrong order, size, prefix or common prefix.
	KindListShape Kind = "list_shape"

	noViolation Kind = ""
)

const maxExampleCount = 20

// Config says what the checker may assume about the cluster.
type Config struct {
	Dataset keyspace.Dataset
	Share   keyspace.Share
	// HasResidualKeys: an earlier run may have written keys beyond the preloaded ones.
	HasResidualKeys bool
	// IsPreloadModified: an earlier run may have overwritten or deleted preloaded keys.
	IsPreloadModified bool
	// OnViolation, if set, receives the description of each of the first violations.
	OnViolation func(description string)
}

// Checker is safe for concurrent use.
type Checker struct {
	config Config
	// runID marks the values that this process writes. It is not 0.
	runID  uint32
	table  table
	chunks chunkCache

	mutex    sync.Mutex // Guards the fields below.
	counts   map[string]uint64
	examples []string
}

// New returns a checker for a cluster that holds the preloaded keys.
func New(config Config) *Checker {
	return &Checker{config: config, runID: 1 + rand.Uint32N(math.MaxUint32), counts: make(map[string]uint64)}
}

// GetViolations returns the number of violations of each kind, and descriptions of the first ones.
func (c *Checker) GetViolations() (counts map[string]uint64, examples []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.counts), slices.Clone(c.examples)
}

// GetWrittenKeys returns one stream's part of the keys that the run has written.
func (c *Checker) GetWrittenKeys(stream keyspace.Share) iter.Seq[keyspace.Key] {
	return func(yield func(keyspace.Key) bool) {
		var ids []uint64
		for shardIndex := stream.Index; shardIndex < len(c.table.shards); shardIndex += stream.Count {
			ids = c.table.appendIDs(ids[:0], shardIndex)
			slices.Sort(ids) // Neighbouring keys share storage blocks.
			for _, id := range ids {
				if !yield(c.config.Dataset.FindKey(id)) {
					return
				}
			}
		}
	}
}

// CountAddedKeys returns the keys that the run has created, less those that it has deleted. A write without a
// known outcome counts as a deletion if it is one, and otherwise not at all.
func (c *Checker) CountAddedKeys() (count int64) {
	for key := range c.GetWrittenKeys(keyspace.Share{Count: 1}) {
		switch state := c.table.get(key.GetID()); {
		case key.IsPreloaded() && state.mayBeDeleted:
			count--
		case !key.IsPreloaded() && !state.mayBeDeleted && state.version != 0:
			count++
		}
	}
	return count
}

func (c *Checker) report(kind Kind, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[string(kind)]++
	if len(c.examples) < maxExampleCount {
		description := string(kind) + ": " + fmt.Sprintf(format, arguments...)
		c.examples = append(c.examples, description)
		if c.config.OnViolation != nil {
			c.config.OnViolation(description)
		}
	}
}
