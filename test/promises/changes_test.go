package promises

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/client"
)

// newAnsweredChanges returns a put, a put and a delete of one key, which were answered at the times 10, 20 and 30.
func newAnsweredChanges() (*changeModel, []client.Change) {
	model, changes := newChangeModel(), []client.Change{}
	var previous *client.Object
	for index, kind := range []client.ChangeKind{client.ChangePut, client.ChangePut, client.ChangeDelete} {
		id := uint64(1 + index)
		change := client.Change{Key: "key", Revision: id, Kind: kind, Previous: previous, ChangeLabel: model.addWrite("key", kind, id)}
		if kind == client.ChangePut {
			change.Object = new(buildPayload(changeBucket, "key", id))
			change.Object.Version, change.Object.Revision = id, id
		}
		model.addAnswer("key", 10*(1+time.Duration(index)))
		changes, previous = append(changes, change), change.Object
	}
	return model, changes
}

func TestChangeModelFindsEachViolation(t *testing.T) {
	handle := func(m *changeModel, consumerNumber int, changes ...client.Change) []finding {
		return m.checkHandled(changes, consumerNumber, 100)
	}
	for index, test := range []struct {
		expected promise
		check    func(m *changeModel, c []client.Change) []finding
	}{
		{"", func(m *changeModel, c []client.Change) []finding {
			return append(append(handle(m, 1, c[:2]...), handle(m, 2, c...)...), m.checkCompletePass(interval{40, 200})...)
		}},
		{promiseChangeOrder, func(m *changeModel, c []client.Change) []finding { return handle(m, 1, c[0], c[2]) }},
		{promiseChangeOrder, func(m *changeModel, c []client.Change) []finding { c[2].Revision = 2; return handle(m, 1, c...) }},
		{promiseRepeats, func(m *changeModel, c []client.Change) []finding { return handle(m, 1, c[0], c[0]) }},
		{promiseRepeats, func(m *changeModel, c []client.Change) []finding {
			return append(append(handle(m, 1, c[0]), m.checkCompletePass(interval{15, 200})...), handle(m, 2, c[0])...)
		}},
		{promiseNoFalseChange, func(m *changeModel, c []client.Change) []finding { c[1].Previous = nil; return handle(m, 1, c[:2]...) }},
		{promiseNoFalseChange, func(m *changeModel, c []client.Change) []finding {
			c[0].ChangeLabel = "no effect"
			return handle(m, 1, c[0])
		}},
		{promiseNoLostChange, func(m *changeModel, _ []client.Change) []finding { return m.checkCompletePass(interval{15, 200}) }},
		{"", func(m *changeModel, c []client.Change) []finding { return m.checkRestored(interval{40, 50}, c, nil) }},
		{promiseBackup, func(m *changeModel, c []client.Change) []finding {
			return m.checkRestored(interval{40, 50}, c[1:], nil)
		}},
		{promiseBackup, func(m *changeModel, c []client.Change) []finding {
			return m.checkRestored(interval{25, 50}, c[:2], nil)
		}},
	} {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			findings := test.check(newAnsweredChanges())
			if test.expected == "" {
				require.Empty(t, findings)
				return
			}
			require.Len(t, findings, 1)
			require.Equal(t, test.expected, findings[0].promise)
		})
	}
}
