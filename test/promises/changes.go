package promises

import (
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/zephyrline/zephyr/client"
)

// changeBucket has the labelled writes of a run. Each of its keys has one sequential writer, so its changes are known exactly.
const changeBucket = "changes"

// expectedChange is a write that changes its key. Its label is its index among those of the key.
type expectedChange struct {
	kind    client.ChangeKind
	writeID uint64
	// answeredAt is the end of the call that has succeeded, and handledAt the first time that a consumer had the change.
	// removedBy is the end of the first complete pass that has started after answeredAt. Each may be never.
	answeredAt, handledAt, removedBy time.Duration
	revision                         uint64
	// consumerNumber is that of the last consumer that had the change.
	consumerNumber int
}

// changeModel is what the writers and the consumer know about the change queue. It is safe for concurrent use.
type changeModel struct {
	mutex sync.Mutex
	byKey map[string][]*expectedChange
}

func newChangeModel() *changeModel { return &changeModel{byKey: map[string][]*expectedChange{}} }

// addWrite precedes the first attempt of a write, and returns its label.
func (m *changeModel) addWrite(key string, kind client.ChangeKind, writeID uint64) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.byKey[key] = append(m.byKey[key], &expectedChange{kind: kind, writeID: writeID, answeredAt: never, handledAt: never, removedBy: never})
	return strconv.Itoa(len(m.byKey[key]) - 1)
}

// addAnswer follows the success of the last write of key.
func (m *changeModel) addAnswer(key string, answeredAt time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.byKey[key][len(m.byKey[key])-1].answeredAt = answeredAt
}

// findWrite returns the index of the write of change, or an error unless change describes it and its predecessor.
func (m *changeModel) findWrite(change client.Change) (index int, _ error) {
	writes := m.byKey[change.Key]
	index, err := strconv.Atoi(change.ChangeLabel)
	if err != nil || index < 0 || index >= len(writes) {
		return 0, fmt.Errorf("no write with an effect has the label %q", change.ChangeLabel)
	}
	isResultOf := func(received *client.Object, index int) bool {
		if index < 0 || writes[index].kind == client.ChangeDelete {
			return received == nil
		}
		verified := verifyObject(changeBucket, change.Key, received)
		return !verified.isCorrupt && verified.writeID == writes[index].writeID
	}
	if change.Kind != writes[index].kind || !isResultOf(change.Object, index) || !isResultOf(change.Previous, index-1) ||
		change.Object != nil && change.Object.Revision != change.Revision {
		return 0, fmt.Errorf("write %d is a %v with ID %d", index, writes[index].kind, writes[index].writeID)
	}
	return index, nil
}

// checkHandled takes the argument of a handler of the consumer with consumerNumber, which starts at 1.
func (m *changeModel) checkHandled(changes []client.Change, consumerNumber int, now time.Duration) (findings []finding) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, change := range changes {
		addFinding := func(violated promise, problem any) {
			findings = append(findings, newFinding(violated, "%s/%s: the %v with revision %d and label %q: %v",
				changeBucket, change.Key, change.Kind, change.Revision, change.ChangeLabel, problem))
		}
		index, err := m.findWrite(change)
		if err != nil {
			addFinding(promiseNoFalseChange, err)
			continue
		}
		writes := m.byKey[change.Key]
		switch write := writes[index]; {
		case write.revision != 0 && write.revision != change.Revision:
			addFinding(promiseNoFalseChange, fmt.Sprint("it had the revision ", write.revision))
		case index > 0 && writes[index-1].handledAt == never:
			addFinding(promiseChangeOrder, "the change before it has not been handled")
		case index > 0 && writes[index-1].revision >= change.Revision:
			addFinding(promiseChangeOrder, fmt.Sprint("the change before it has the revision ", writes[index-1].revision))
		case write.consumerNumber == consumerNumber || write.removedBy != never:
			addFinding(promiseRepeats, "this consumer has had it, or it was acknowledged")
		}
		writes[index].handledAt, writes[index].revision, writes[index].consumerNumber = min(writes[index].handledAt, now), change.Revision, consumerNumber
	}
	return findings
}

// checkCompletePass requires that every write that was answered before pass has been handled.
func (m *changeModel) checkCompletePass(pass interval) (findings []finding) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, writes := range m.byKey {
		for index, write := range writes {
			if write.answeredAt >= pass.start || write.removedBy != never {
				continue
			}
			if write.removedBy = pass.end; write.handledAt == never {
				findings = append(findings, newFinding(promiseNoLostChange, "%s/%s: change %d, %+v, is missing from the pass %v", changeBucket, key, index, write, pass))
			}
		}
	}
	return findings
}

// checkRestored takes the queue and the objects of a cluster that was restored from a backup. Each key must have its
// newest changes without a gap, with all that were in the queue throughout the backup, and none that had left it.
func (m *changeModel) checkRestored(backup interval, queue []client.Change, objects []listedObject) (findings []finding) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	addFinding := func(key string, index int, problem any) {
		findings = append(findings, newFinding(promiseBackup, "%s/%s: change %d after a restore of the backup %v: %v", changeBucket, key, index, backup, problem))
	}
	writeIDs, lastIndexes, isListed := map[string]uint64{}, map[string]int{}, map[*expectedChange]bool{}
	for _, o := range objects {
		writeIDs[o.key] = o.writeID
	}
	for _, change := range queue {
		index, err := m.findWrite(change)
		if err != nil {
			addFinding(change.Key, index, err)
			continue
		}
		if last, hasEarlier := lastIndexes[change.Key]; hasEarlier && index != last+1 {
			addFinding(change.Key, index, fmt.Sprint("it follows change ", last))
		}
		lastIndexes[change.Key], isListed[m.byKey[change.Key][index]] = index, true
	}
	for key, writes := range m.byKey {
		for index, write := range writes {
			last, hasChanges := lastIndexes[key]
			switch {
			case isListed[write] && write.removedBy < backup.start:
				addFinding(key, index, "it was acknowledged")
			case !isListed[write] && write.answeredAt < backup.start && write.handledAt > backup.end:
				addFinding(key, index, "it is missing")
			case hasChanges && index == last && (write.kind == client.ChangeDelete) != (writeIDs[key] == 0),
				hasChanges && index == last && writeIDs[key] != 0 && writeIDs[key] != write.writeID:
				addFinding(key, index, fmt.Sprint("it is the last, and the object is that of write ", writeIDs[key]))
			}
		}
	}
	return findings
}
