package unproven

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestLastEffectiveWrite(t *testing.T) {
	const none, undecided = -1, -2
	const enabled = "VERSIONING_ENABLED"
	put, remove := Write{Operation: Put}, Write{Operation: Delete}
	putIfAbsent, unordered := Write{Operation: Put, IfAbsent: true}, Write{Operation: Delete, IsUnordered: true}
	putIfVersion := func(version uint64) Write { return Write{Operation: Put, IfVersion: version} }
	stored := func(version uint64) Write { return Write{Operation: Put, Version: version} }
	for name, test := range map[string]struct {
		backupVersion uint64
		writes        []Write
		expectedIndex int
	}{
		"stored objects by revision":     {5, []Write{{Operation: Put, Version: 5, Revision: 9}, stored(5)}, 0},
		"revision of the backup":         {5, []Write{{Operation: Delete, IfRevision: 5}}, 0},
		"outdated revision":              {5, []Write{{Operation: Put, Version: 5, Revision: 9}, {Operation: Delete, IfRevision: 5}}, 0},
		"stored object with an old time": {5, []Write{{Operation: Put, Version: 9, Revision: 9}, put}, undecided},
		"stored object with a late time": {5, []Write{remove, {Operation: Put, Version: 9, Revision: 9}}, undecided},
		"one versioned put":              {5, []Write{{Operation: Put, Versioning: enabled}}, 0},
		"one delete marker":              {5, []Write{{Operation: Delete, Versioning: enabled}}, 0},
		"delete marker above no object":  {0, []Write{{Operation: Delete, Versioning: enabled}}, undecided},
		"put after a versioned one":      {5, []Write{{Operation: Put, Versioning: enabled}, put}, undecided},
		"stored version":                 {5, []Write{{Operation: Put, Version: 9, Versioning: enabled}}, undecided},
		"removal of a version":           {0, []Write{{Operation: DeleteVersion, Version: 3}}, undecided},
		"update of a noncurrent version": {0, []Write{{Operation: Update, Version: 3}}, undecided},
		"record of a history":            {5, []Write{put, {Operation: Other, RawKey: Bytes(keys.History.Start)}}, undecided},
		"logged update":                  {5, []Write{{Operation: Update}}, undecided},
		"update of a missing key":        {0, []Write{{Operation: Update}, {Operation: Put, IfExists: true}}, none},
		"put after an update":            {5, []Write{{Operation: Update}, put}, 1},
		"condition on the location":      {5, []Write{{Operation: Delete, IfLocation: Bytes{}}}, undecided},
		"last put":                       {5, []Write{put, remove, put}, 2},
		"existing key":                   {5, []Write{putIfAbsent}, none},
		"first of two creations":         {0, []Write{putIfAbsent, putIfAbsent}, 0},
		"creation after a delete":        {5, []Write{remove, putIfAbsent}, 1},
		"first of two replacements":      {5, []Write{putIfVersion(5), putIfVersion(5)}, 0},
		"outdated version":               {5, []Write{putIfVersion(4)}, none},
		"version of a logged put":        {5, []Write{put, putIfVersion(9)}, undecided},
		"put after an unknown version":   {5, []Write{putIfVersion(9), put}, 1},
		"version of a stored object":     {5, []Write{stored(9), putIfVersion(9)}, 1},
		"stored objects by version":      {0, []Write{stored(9), stored(7)}, 0},
		"deletion of unknown order":      {0, []Write{stored(9), unordered}, undecided},
		"deletion of an absent key":      {0, []Write{unordered}, none},
		"record of another keyspace":     {5, []Write{put, {Operation: Other}}, 0},
		"condition after an undecided":   {0, []Write{putIfVersion(9), putIfAbsent}, undecided},
		"version after a logged delete":  {5, []Write{remove, putIfVersion(5)}, 0},
	} {
		line := &Line{BackupVersion: test.backupVersion, Writes: test.writes}
		last, isDecided := line.FindLastEffective()
		switch test.expectedIndex {
		case undecided:
			require.False(t, isDecided, name)
		case none:
			require.True(t, isDecided && last == nil, name)
		default:
			require.True(t, isDecided && last == &line.Writes[test.expectedIndex], name)
		}
	}
}

func TestLinesSurviveAnEditor(t *testing.T) {
	line := &Line{Bucket: "clips", Key: "a\x00\n\"ü", BackupVersion: 1<<63 + 1, Writes: []Write{
		{Operation: Put, Time: time.Unix(1, 2).UTC(), IfVersion: 1<<63 + 1, Size: 3, Checksum: Bytes{0xff}, Location: Bytes("disk7/0042"), UserMetadata: map[string]string{"a": "b"}},
		{Operation: Update, IfLocation: Bytes{}, Attributes: Bytes{}, RemoveMetadata: []string{"a"}},
	}}
	var encoded bytes.Buffer
	require.NoError(t, WriteLine(&encoded, line))
	text := strings.TrimSpace(encoded.String())
	var lines []*Line
	require.NoError(t, VisitLines(strings.NewReader("\ufeff"+text+"\r\n\r\n"+text), func(line *Line) error {
		lines = append(lines, line)
		return nil
	}))
	require.Equal(t, []*Line{line, line}, lines)
}

func TestInvalidLineIsNamed(t *testing.T) {
	for write, expected := range map[string]string{
		`{"operation":"put","if_absnt":true}`:   "if_absnt",
		`{"operation":"get"}`:                   `operation is "get"`,
		`{"operation":"put","location":"QR=="}`: "location",
		`{"operation":"put"`:                    "invalid character",
	} {
		err := VisitLines(strings.NewReader("\n"+`{"bucket":"clips","key":"a","writes":[`+write+"]}"), func(*Line) error { return nil })
		require.ErrorContains(t, err, "line 2: ")
		require.ErrorContains(t, err, expected)
	}
}
