package writeop

import (
	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/method"
)

// garbageAck deletes the garbage record of its anchor and the revision in IfVersion. It needs no request hash,
// because no revision is enqueued twice.
type garbageAck wire.Write

// EncodeGarbageAck sets the operation of write, which has none.
func EncodeGarbageAck(write *wire.Write, entry *zephyrv1.ObjectVersion) {
	write.AcknowledgesGarbage, write.IsDelete, write.IfVersion = true, true, entry.Version
}

func (a *garbageAck) BuildRequest(accountName, _ string) *wire.Message {
	bucket, key := keys.Decode(a.Key)
	entries := []*zephyrv1.ObjectVersion{{Bucket: string(bucket), Key: string(key), Version: a.IfVersion}}
	return method.AckGarbage.Wrap(&zephyrv1.AckGarbageRequest{Entries: entries, Account: accountName})
}

func (a *garbageAck) GetCost() Cost { return Cost{FreesSpace: true} }

// AppendKeyHashes leaves the cached copies of the live object valid.
func (a *garbageAck) AppendKeyHashes(hashes []uint64) []uint64 {
	return append(hashes, keys.Hash(keys.AppendGarbageKey(nil, a.Key, a.IfVersion)))
}

func (a *garbageAck) Evaluate(e *Evaluation, _ *wire.WriteResult) []Mutation {
	e.suffix = keys.AppendGarbageSuffix(e.suffix[:0], a.IfVersion)
	return e.listMutation(Mutation{Keyspace: keys.Garbage, Suffix: e.suffix, IsDelete: true})
}

func (a *garbageAck) AppendFinalValue([]byte, *wire.WriteResult) ([]byte, bool) { return nil, false }

func (a *garbageAck) DescribeFailure(*wire.WriteResult) string { return "" }
