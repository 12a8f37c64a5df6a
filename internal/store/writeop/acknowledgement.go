package writeop

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// dependentRecordHash stands for all dependent records. A listing waits for the range's highest position, whichever
// hash has it, so a hash per record would only evict those of objects from the witnesses.
var dependentRecordHash = keys.Hash([]byte(keys.UserEnd))

// acknowledgement deletes records of its anchor from a queue: the garbage record with the revision in IfVersion, or the
// change records with Arguments.AcknowledgedRevisions. It needs no request hash, because no revision is enqueued twice.
type acknowledgement wire.Write

// IsAcknowledgement reports whether write deletes records from a queue, and leaves its anchor alone.
func IsAcknowledgement(write *wire.Write) bool {
	return write.AcknowledgesGarbage || len(write.Arguments.GetAcknowledgedRevisions()) > 0
}

// EncodeGarbageAck sets the operation of write, which has none.
func EncodeGarbageAck(write *wire.Write, entry *zephyrv1.ObjectVersion) {
	write.AcknowledgesGarbage, write.IsDelete, write.IfVersion = true, true, entry.Version
}

// EncodeChangeAck sets the operation of write, which has none. entries are of one key.
func EncodeChangeAck(write *wire.Write, entries []*zephyrv1.ObjectRevision) {
	revisions := make([]uint64, len(entries))
	for index, entry := range entries {
		revisions[index] = entry.Revision
	}
	write.Arguments = &wire.WriteArguments{AcknowledgedRevisions: revisions}
}

func (a *acknowledgement) BuildRequest(accountName, _ string) *wire.Message {
	bucket, key := keys.Decode(a.Key)
	if a.AcknowledgesGarbage {
		entries := []*zephyrv1.ObjectVersion{{Bucket: string(bucket), Key: string(key), Version: a.IfVersion}}
		return method.AckGarbage.Wrap(&zephyrv1.AckGarbageRequest{Entries: entries, Account: accountName})
	}
	request, bucketName, keyName := &zephyrv1.AckChangesRequest{Account: accountName}, string(bucket), string(key)
	for _, revision := range a.Arguments.AcknowledgedRevisions {
		request.Entries = append(request.Entries, &zephyrv1.ObjectRevision{Bucket: bucketName, Key: keyName, Revision: revision})
	}
	return method.AckChanges.Wrap(request)
}

func (a *acknowledgement) GetCost() Cost { return Cost{FreesSpace: true} }

// AppendKeyHashes leaves the cached copies of the live object valid.
func (a *acknowledgement) AppendKeyHashes(hashes []uint64) []uint64 {
	return append(hashes, dependentRecordHash)
}

func (a *acknowledgement) Evaluate(e *Evaluation, _ *wire.WriteResult) []Mutation {
	queue, revisions := keys.Garbage, []uint64{a.IfVersion}
	if !a.AcknowledgesGarbage {
		queue, revisions = keys.Changes, a.Arguments.AcknowledgedRevisions
	}
	for _, revision := range revisions {
		suffix := e.retainAppended(keys.AppendGarbageSuffix(e.arena, revision))
		e.addMutation(Mutation{Keyspace: queue, Suffix: suffix, IsDelete: true})
	}
	return e.mutations
}

func (a *acknowledgement) AppendFinalValue([]byte, *wire.WriteResult) ([]byte, bool) {
	return nil, false
}

func (a *acknowledgement) DescribeFailure(*wire.WriteResult) string { return "" }
