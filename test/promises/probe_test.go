package promises

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

func TestOnlyAChangedRangeMakesAProbeInconclusive(t *testing.T) {
	listed := &zephyrv1.RangeStatus{Id: 5, Voters: []string{"a", "b", "c"}}
	moved := &zephyrv1.RangeStatus{Id: 5, Voters: []string{"a", "c", "d"}}
	for name, test := range map[string]struct {
		after           []*zephyrv1.RangeStatus
		isAcknowledged  bool
		expectedVerdict string
	}{
		"write to an unchanged range":   {[]*zephyrv1.RangeStatus{listed}, true, "violated"},
		"write to a moved range":        {[]*zephyrv1.RangeStatus{moved}, true, verdictInconclusiveWrite},
		"write to a merged range":       {nil, true, verdictInconclusiveWrite},
		"failure of an unchanged range": {[]*zephyrv1.RangeStatus{listed}, false, "violated"},
		"failure of a moved range":      {[]*zephyrv1.RangeStatus{moved}, false, verdictInconclusiveFailure},
	} {
		o := &outage{stoppedNames: []string{"a", "b"}, before: []*zephyrv1.RangeStatus{listed}, after: test.after}
		p := &probe{target: listed, isAcknowledged: test.isAcknowledged}
		if !test.isAcknowledged {
			o.stoppedNames, p.failure = []string{"a"}, errors.New("timeout")
		}
		verdict, findings := o.classifyProbe(p)
		require.Equal(t, test.expectedVerdict, verdict, name)
		require.Equal(t, verdict == "violated", len(findings) > 0, name)
	}
}
