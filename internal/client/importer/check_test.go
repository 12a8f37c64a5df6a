package importer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
)

// machineNetwork answers the reads of a check from one state machine.
type machineNetwork struct {
	Network
	t         *testing.T
	machine   *apply.StateMachine
	callCount int
}

// newMachineNetwork stores an object without fields under each BUCKET/KEY of names.
func newMachineNetwork(t *testing.T, names ...string) *machineNetwork {
	var batch storage.Batch
	for _, name := range names {
		batch.Set(encodeName(name), keys.AppendValue(nil, 5, 6, nil))
	}
	return newBatchNetwork(t, batch)
}

func newBatchNetwork(t *testing.T, batch storage.Batch) *machineNetwork {
	engine, err := lsm.Open(storage.Options{FS: vfs.NewMem(), Directory: "state", IsDeterministic: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	machine, err := apply.New(engine)
	require.NoError(t, err)
	require.NoError(t, engine.Commit(batch))
	return &machineNetwork{t: t, machine: machine}
}

func encodeName(name string) []byte { return []byte(strings.Replace(name, "/", "\x00", 1)) }

func (n *machineNetwork) FindLeader(context.Context, []byte) (uint64, *wire.Member, error) {
	return 1, &wire.Member{}, nil
}

func (n *machineNetwork) StartCall(store *wire.Member, request *wire.StoreRequest) func() *wire.Message {
	n.callCount++
	prepare := request.GetPrepareImport()
	spanEnd := []byte(keys.FindKeyspace(prepare.Key).End)
	records, end, err := n.machine.ReadSpans(storage.Span{Start: prepare.Key, End: spanEnd}, prepare.ReadBounds, 1000)
	require.NoError(n.t, err)
	target := &wire.ImportTarget{Range: &wire.Descriptor{}, Stores: []*wire.Member{store}, SpanEnd: spanEnd, ReadRecords: records, ReadEnd: end}
	return func() *wire.Message { return &wire.Message{Body: &wire.Message_ImportTarget{ImportTarget: target}} }
}

// checkNames checks an input with names in two parts, of which the second starts at boundary.
func (n *machineNetwork) checkNames(names []string, boundary string) ([]*bucketCheck, error) {
	var text strings.Builder
	for _, name := range names {
		bucket, key, _ := strings.Cut(name, "/")
		fmt.Fprintf(&text, `{"bucket":%q,"key":%q}`+"\n", bucket, key)
	}
	sorted, inputs, _, err := parseTexts(n.t, text.String())
	require.NoError(n.t, err)
	whole, loader := sorted.divide(1, 1)[0], &Loader{Network: n}
	parts := []*bucketCheck{
		{loader: loader, inputs: inputs, span: storage.Span{Start: whole.Start, End: encodeName(boundary)}, isFirst: true},
		{loader: loader, inputs: inputs, span: storage.Span{Start: encodeName(boundary), End: whole.End}, isLast: true},
	}
	return parts, errors.Join(parts[0].run(n.t.Context(), sorted, new(atomic.Int64)), parts[1].run(n.t.Context(), sorted, new(atomic.Int64)))
}

func TestForeignObjectIsFoundAnywhereInTheBucketsOfTheInput(t *testing.T) {
	input := []string{"b/2", "b/4", "d/2", "d/4"}
	for _, boundary := range input[1:] {
		for _, foreign := range []string{"b/1", "b/3", "b/5", "d/1", "d/3", "d/5"} {
			_, err := newMachineNetwork(t, "b/2", foreign).checkNames(input, boundary)
			require.ErrorContains(t, err, foreign+" is not from this import")
		}
		parts, err := newMachineNetwork(t, "a/1", "b/2", "b-/1", "c/1", "d/4", "e/1").checkNames(input, boundary)
		require.NoError(t, err)
		require.EqualValues(t, 2, parts[0].existingCount+parts[1].existingCount)
	}
}

func TestManyBucketsTakeFewCallsAndOnlyIncompleteBatchesRemain(t *testing.T) {
	const bucketCount, missingIndex = 20_000, 12_345
	var names, existing []string
	for index := range bucketCount {
		if names = append(names, fmt.Sprintf("bucket-%05d/key", index)); index != missingIndex {
			existing = append(existing, names[index])
		}
	}
	empty := newMachineNetwork(t)
	_, err := empty.checkNames(names, names[1])
	require.NoError(t, err)
	require.Less(t, empty.callCount, bucketCount/1000)

	parts, err := newMachineNetwork(t, existing...).checkNames(names, names[1])
	require.NoError(t, err)
	require.EqualValues(t, len(existing), parts[0].existingCount+parts[1].existingCount)
	require.Empty(t, parts[0].incompleteSpans)
	require.Len(t, parts[1].incompleteSpans, 1)
	require.True(t, parts[1].incompleteSpans[0].Contains(encodeName(names[missingIndex])))
	require.Less(t, parts[1].incompleteCount, int64(bucketCount/4))
}
