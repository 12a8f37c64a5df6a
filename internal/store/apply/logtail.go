package apply

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/fields"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
)

// AppendTailEntry appends an applied entry to the log tail of a snapshot chunk. command is an
// encoded wire.Command that changes no descriptor.
func AppendTailEntry(tail []byte, position routing.Position, command []byte) []byte {
	return protowire.AppendBytes(protowire.AppendVarint(tail, uint64(position)), command)
}

// visitTail calls visit for each entry of tail. The command aliases tail.
func visitTail(tail []byte, visit func(position routing.Position, command *wire.Command) error) error {
	for reader := (fields.Reader{Remaining: tail}); len(reader.Remaining) > 0; {
		position, data := reader.ReadVarint(), reader.ReadBytes()
		command := &wire.Command{}
		if reader.Err != nil || command.UnmarshalVTUnsafe(data) != nil || command.Change != nil {
			return errors.New("the log tail is malformed")
		}
		if err := command.CheckKnownFields(); err != nil {
			return err
		}
		if err := visit(routing.Position(position), command); err != nil {
			return err
		}
	}
	return nil
}

// logTail keeps, on the receiver's disk, the entries that a range applies while its snapshot is copied.
//
// A large copy outlasts the log that its sender can keep in memory, and the new replica would then
// need another snapshot at once. So the sender forwards the entries with the chunks, and the receiver
// applies them after the install.
type logTail struct {
	machine *StateMachine
	id      uint64
	// lastPosition is that of the last entry that was added, or else of the snapshot.
	lastPosition routing.Position
	// The parts from firstPart up to partCount are stored and not applied.
	firstPart, partCount uint64
}

// addPart validates and stores the log tail of a chunk, which may be empty.
func (t *logTail) addPart(part []byte) error {
	err := visitTail(part, func(position routing.Position, _ *wire.Command) error {
		if position.Index() != t.lastPosition.Index()+1 {
			return fmt.Errorf("entry %s of the log tail does not follow %s", position, t.lastPosition)
		}
		t.lastPosition = position
		return nil
	})
	if err != nil || len(part) == 0 {
		return err
	}
	t.partCount++
	return t.machine.commitRecord(encodeLocalKey(kindLogTail, t.id, t.partCount-1), part)
}

// applyParts applies the stored parts durably, and advances *state with each. It may be repeated
// after an error.
func (t *logTail) applyParts(state **wire.RangeState) error {
	if t.partCount == 0 {
		return nil
	}
	for ; t.firstPart < t.partCount; t.firstPart++ {
		if err := t.applyPart(state); err != nil {
			return err
		}
	}
	// The replica will acknowledge the last position, and its log has none of the entries.
	return t.machine.FlushGeneration()
}

// applyPart advances state with each batch, and skips the entries that an earlier call has committed.
func (t *logTail) applyPart(state **wire.RangeState) error {
	lookups := []storage.Lookup{{Key: encodeLocalKey(kindLogTail, t.id, t.firstPart)}}
	if _, err := t.machine.engine.Get(lookups, nil); err != nil {
		return err
	}
	batch, next := t.machine.NewBatch(), *state
	defer func() { batch.Abort() }()
	commitBatch := func() error {
		if err := batch.Commit(); err != nil {
			return err
		}
		*state, batch = next, t.machine.NewBatch()
		return nil
	}
	err := visitTail(lookups[0].Value, func(position routing.Position, command *wire.Command) error {
		if position.Index() <= routing.Position(next.AppliedPosition).Index() {
			return nil
		}
		if batch.IsFull() {
			if err := commitBatch(); err != nil {
				return err
			}
		}
		outcome, err := batch.Apply(next, position, command, nil, false)
		next = outcome.State
		return err
	})
	if err != nil {
		return err
	}
	return commitBatch()
}

// deleteParts ignores a failure, because the next boot deletes all parts.
func (t *logTail) deleteParts() {
	if t.partCount > 0 {
		span := storage.Span{Start: encodeLocalKey(kindLogTail, t.id), End: encodeLocalKey(kindLogTail, t.id+1)}
		_ = t.machine.engine.Commit(storage.Batch{DeletedSpans: []storage.Span{span}})
		t.firstPart, t.partCount = 0, 0
	}
}

// deleteLogTails deletes the parts that a crash has left.
func (m *StateMachine) deleteLogTails(reader *Reader) error {
	var span storage.Span
	span.Start, span.End = getLocalSpan(kindLogTail)
	if partCount, err := reader.CountKeys(span, 1); err != nil || partCount == 0 {
		return err
	}
	return m.engine.Commit(storage.Batch{DeletedSpans: []storage.Span{span}})
}
