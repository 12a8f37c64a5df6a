package promises

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var strictContainmentFlag = flag.Bool("strict-containment", false, "let no call of a quiet account fail, with a large span map; needs a fast machine")

// The flood keeps adding keys, so -duration does not apply. test/fleet has a strict form on simulated time.
func TestOutageAndFloodAreContained(t *testing.T) {
	config, isStrict := newConfigFromFlags(t), *strictContainmentFlag
	config.containment, config.duration = &containmentConfig{isStrict: isStrict, hasLargeSpanMap: isStrict}, 0
	if isStrict {
		config.duration = time.Minute
	}
	runReport := runWithReport(t, config)
	require.Zero(t, len(runReport.getFindings()), "number of findings")
	for kind := range quietCalls {
		assert.Positive(t, runReport.getCount(groupOperations, "quiet "+kind), kind)
	}
	if isStrict { // A move can take the range away from a single fault.
		for _, f := range containmentFaults {
			assert.Positive(t, runReport.getCount(groupProbes, "refused in a "+f.name), f.name)
		}
	}
}
