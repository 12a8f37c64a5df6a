package readpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

func (f *fixture) readFromMemory() PointRead {
	reads := []PointRead{{Replica: f.replica, WitnessEpoch: testEpoch, Key: testKey}}
	f.reader.ReadFromMemory(reads, &PointBuffer{})
	return reads[0]
}

func TestReadFromMemoryHasThePositionFromBeforeIt(t *testing.T) {
	f := newFixture(t)
	f.engine.afterRead = func() {
		f.commit(t, storage.Write{Key: testKey, Value: encodeValue(2)})
		f.replica.PublishApplied(f.buildState(11))
	}
	result := f.readFromMemory()
	require.Equal(t, encodeValue(1), result.Value)
	require.EqualValues(t, getPosition(10), result.Position)
}

func TestReadFromMemoryHasNoResult(t *testing.T) {
	publish := func(f *fixture, change func(*wire.Descriptor)) {
		f.descriptor = f.descriptor.CloneVT()
		change(f.descriptor)
		f.replica.PublishApplied(f.buildState(11))
	}
	for name, prepare := range map[string]func(f *fixture){
		"on disk":        func(f *fixture) { f.engine.isUncached = true },
		"closed":         func(f *fixture) { f.reader.Close(func() {}) },
		"stop during it": func(f *fixture) { f.engine.beforeRead = func() { f.replica.SetReadable(false) } },
		"start during it": func(f *fixture) {
			f.replica.SetReadable(false)
			f.engine.afterRead = func() { f.replica.SetReadable(true) }
		},
		"split during it": func(f *fixture) {
			f.engine.beforeRead = func() { publish(f, func(d *wire.Descriptor) { d.WitnessEpoch++ }) }
		},
		"foreign key":  func(f *fixture) { publish(f, func(d *wire.Descriptor) { d.EndKey = keys.Encode("a", "a") }) },
		"frozen range": func(f *fixture) { publish(f, func(d *wire.Descriptor) { d.FrozenFor = &wire.MergeIntent{} }) },
	} {
		f := newFixture(t)
		prepare(f)
		require.Zero(t, f.readFromMemory().Position, name)
	}
}
