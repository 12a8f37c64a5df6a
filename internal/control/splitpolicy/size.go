package splitpolicy

// DefaultMaxRangeBytes is the size on disk at which a range splits. A range moves as whole pages, so
// a large one costs little more than its bytes, and a store of 6 TB has about 500.
const DefaultMaxRangeBytes = 16 << 30
