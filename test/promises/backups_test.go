package promises

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestBackupMustHaveAStateOfItsPeriod(t *testing.T) {
	s := newScript()
	s.addPut("a", 1) // from 10 to 15
	s.addPut("a", 2)
	s.addDelete("a")
	s.addWrite(writeRequest{id: 3, key: "a"}, shed)
	s.addWrite(writeRequest{id: 4, key: "a"}, unavailable)
	s.addPut("a", 5) // from 60 to 65
	changes := newTimeline()
	changes.startRecording(s.bucket)(s.listChanges())

	for _, test := range []struct {
		name     string
		isValid  bool
		backup   interval
		restored object
	}{
		{"before the first answer", true, interval{12, 13}, object{}},
		{"replaced during the backup", true, interval{22, 28}, object{writeID: 1, version: 1}},
		{"written during the backup", true, interval{17, 22}, object{writeID: 2, version: 2}},
		{"deleted", true, interval{37, 38}, object{}},
		{"unknown write applies late", true, interval{70, 80}, object{writeID: 4, version: 6}},
		{"unknown write was replaced", false, interval{70, 80}, object{writeID: 4, version: 4}},
		{"lost key", false, interval{17, 18}, object{}},
		{"lost put", false, interval{27, 28}, object{writeID: 1, version: 1}},
		{"lost delete", false, interval{37, 38}, object{writeID: 2, version: 2}},
		{"later put", false, interval{17, 18}, object{writeID: 2, version: 2}},
		{"changed version", false, interval{17, 18}, object{writeID: 1, version: 9}},
		{"shed put", false, interval{47, 48}, object{writeID: 3, version: 3}},
	} {
		findings := changes.checkBackup(test.backup, map[objectName]object{{s.bucket, "a"}: test.restored})
		assert.Equal(t, test.isValid, len(findings) == 0, test.name)
	}
	assert.Len(t, changes.checkBackup(interval{1, 2}, map[objectName]object{{s.bucket, "unwritten"}: {version: 1}}), 1)
}

func TestRestoredGarbageIsCompleteAndNotLive(t *testing.T) {
	restored := map[objectName]object{{"bucket", "a"}: {writeID: 4, version: 4}}
	checkEntries := func(ids ...uint64) []finding {
		return checkRestoredGarbage(newTestQueue(), garbageListing{interval{40, 50}, newEntries(ids...)}, restored)
	}
	assert.Empty(t, checkEntries(1))
	assert.Len(t, checkEntries(), 1)
	assert.Len(t, checkEntries(1, 4), 1)
}
