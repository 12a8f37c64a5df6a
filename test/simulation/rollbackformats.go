package simulation

import (
	_ "embed"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
)

// All simulated nodes run this release, and the previous one ignores what it does not know. So neither would
// show a missing gate. This file compares the messages before a finalization with the previous release's schemas.

// encodedPreviousSchemas is written by "make previous-schemas".
//
//go:embed testdata/previous-schemas.binpb
var encodedPreviousSchemas []byte

var loadPreviousSchemas = sync.OnceValue(func() *protoregistry.Files {
	set := &descriptorpb.FileDescriptorSet{}
	if err := proto.Unmarshal(encodedPreviousSchemas, set); err != nil {
		panic(err)
	}
	files, err := protodesc.NewFiles(set)
	if err != nil {
		panic(err)
	}
	return files
})

// checkPreviousFormat fails the run if a node sends what the previous release could misread, before a finalization has begun.
func (c *Cluster) checkPreviousFormat(packet *simloop.Packet) {
	if c.options.InitialVersion == clusterversion.Latest || c.Operator.hasSentFinalization {
		return
	}
	for _, n := range c.Nodes {
		if n.Address != packet.From {
			continue
		}
		if err := findUngatedField(packet.Message); err != nil {
			c.Failf("%s sends to %s before the finalization: %w", packet.From, packet.To, err)
		}
	}
}

// findUngatedField returns an error for a new kind of message, or for a new field that its receiver must not ignore.
func findUngatedField(message *wire.Message) error {
	for _, raftMessage := range message.GetStoreBatch().GetMessages() {
		for _, entry := range raftMessage.Entries {
			command, err := replica.DecodeCommand(&wire.Command{}, raft.Entry{Data: entry.Data})
			if err == nil {
				err = findNewField(command.ProtoReflect(), false)
			}
			if err != nil {
				return err
			}
		}
	}
	return findNewField(message.ProtoReflect(), true)
}

// strictMessages have no field that a receiver may ignore, and neither have the messages in them.
var strictMessages = map[protoreflect.Name]bool{
	"ReadRequest": true, "WriteRequest": true, "StoreRequest": true, "Descriptor": true, "RangeState": true,
}

func findNewField(message protoreflect.Message, mayBeIgnored bool) (err error) {
	previous, err := loadPreviousSchemas().FindDescriptorByName(message.Descriptor().FullName())
	if err != nil {
		return fmt.Errorf("%s: %w", message.Descriptor().FullName(), err)
	}
	mayBeIgnored = mayBeIgnored && !strictMessages[previous.Name()]
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		isAlternative := field.ContainingOneof() != nil && !field.ContainingOneof().IsSynthetic()
		switch {
		case previous.(protoreflect.MessageDescriptor).Fields().ByNumber(field.Number()) == nil:
			if !mayBeIgnored || isAlternative {
				err = fmt.Errorf("the previous release lacks %s", field.FullName())
			}
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := 0; index < value.List().Len() && err == nil; index++ {
				err = findNewField(value.List().Get(index).Message(), mayBeIgnored)
			}
		default:
			err = findNewField(value.Message(), mayBeIgnored)
		}
		return err == nil
	})
	return err
}
