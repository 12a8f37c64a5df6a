package promises

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBulkCommandMustKeepWritesAndNameWhatItSkips(t *testing.T) {
	const first, second, named = "input-1", "input-2", `skipped: "b/0001"`
	added, removed := &bulkWrite{addsVersion: true}, &bulkWrite{removedName: second}
	for name, test := range map[string]struct {
		bulkOutcome
		write     *bulkWrite
		names     []string
		isCorrect bool
	}{
		"complete":             {bulkOutcome{hasHistories: true, isSuccess: true}, nil, []string{first, second}, true},
		"skipped":              {bulkOutcome{hasHistories: true, output: named}, added, []string{first, clientPrefix}, true},
		"removed":              {bulkOutcome{hasHistories: true, output: named}, removed, []string{first}, true},
		"deleted object":       {bulkOutcome{isSuccess: true}, &bulkWrite{}, nil, true},
		"incomplete":           {bulkOutcome{hasHistories: true, isSuccess: true}, added, []string{first, clientPrefix}, false},
		"named with success":   {bulkOutcome{hasHistories: true, isSuccess: true, output: named}, added, []string{clientPrefix}, false},
		"named without client": {bulkOutcome{hasHistories: true, output: named}, nil, []string{first}, false},
		"covered":              {bulkOutcome{hasHistories: true, output: named}, added, []string{first, clientPrefix, second}, false},
		"repeated":             {bulkOutcome{hasHistories: true, isSuccess: true}, nil, []string{first, first, second}, false},
		"revived version":      {bulkOutcome{hasHistories: true, isSuccess: true}, removed, []string{first, second}, false},
		"revived object":       {bulkOutcome{isSuccess: true}, &bulkWrite{}, []string{first}, false},
		"replaced object":      {bulkOutcome{isSuccess: true}, added, []string{first}, false},
		"missing object":       {bulkOutcome{isSuccess: true}, nil, nil, false},
	} {
		outcome := test.bulkOutcome
		if outcome.bucket, outcome.versions = "b", map[string][]string{"0001": test.names}; test.write != nil {
			outcome.writes = map[string]bulkWrite{"0001": *test.write}
		}
		assert.Equal(t, test.isCorrect, outcome.checkKey(1) == "", name)
	}
}
