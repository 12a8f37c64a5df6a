package simulation

import (
	"errors"
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var clockErrorCount = flag.Uint64("clock-errors", 12, "number of seeds of TestScriptedClockErrors")

func TestScriptedClockErrors(t *testing.T) {
	for index := range *clockErrorCount {
		seed := *firstSeed + index
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := NewCluster(seed, Options{Log: getLogOptions()})
			defer c.Close()
			require.NoError(t, c.Bootstrap())
			require.NoError(t, errors.Join(runClockError(c), c.History.Check()))
		})
	}
}
