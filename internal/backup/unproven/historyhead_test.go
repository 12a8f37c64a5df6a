package unproven

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestHeadWithoutVersionsLeavesAPlainObjectDecided(t *testing.T) {
	owner := keys.Encode("bucket", "key")
	headKey, enqueued := keys.AppendHistoryHeadKey(nil, owner), keys.EnqueuedLocations(nil).AddLocation([]byte("freed"))
	encodeHead := func(head keys.HistoryHead) []byte { return enqueued.AppendField(keys.AppendHistoryHead(nil, head)) }
	for name, test := range map[string]struct {
		rawKey, rawValue []byte
		isDecided        bool
	}{
		"head without versions": {headKey, encodeHead(keys.HistoryHead{}), true},
		"head of a version":     {headKey, encodeHead(keys.HistoryHead{Length: 1}), false},
		"deleted head":          {headKey, nil, false},
		"version":               {keys.AppendVersionKey(nil, owner, 3), keys.AppendVersionValue(nil, 3), false},
	} {
		t.Run(name, func(t *testing.T) {
			line := &Line{Bucket: "bucket", Key: "key", Writes: []Write{{Operation: Other, RawKey: test.rawKey, RawValue: test.rawValue}, {Operation: Put, Version: 9}}}
			last, isDecided := line.FindLastEffective()
			require.Equal(t, test.isDecided, isDecided)
			require.Equal(t, test.isDecided, last == &line.Writes[1])
		})
	}
}
