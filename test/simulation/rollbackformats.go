package simulation

import (
	"embed"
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
// show a missing gate. This file compares the messages before a finalization with the schemas of Options.InitialVersion.

// schemaFiles are written by "make previous-schemas".
//
//go:embed testdata/schemas-*.binpb
var schemaFiles embed.FS

var loadPreviousSchemas = sync.OnceValue(func() map[clusterversion.Version]*protoregistry.Files {
	schemas := map[clusterversion.Version]*protoregistry.Files{}
	for version := clusterversion.Oldest; version < clusterversion.Latest; version++ {
		set := &descriptorpb.FileDescriptorSet{}
		encoded, err := schemaFiles.ReadFile(fmt.Sprintf("testdata/schemas-%d.binpb", version))
		if err == nil {
			err = proto.Unmarshal(encoded, set)
		}
		if err == nil {
			schemas[version], err = protodesc.NewFiles(set)
		}
		if err != nil {
			panic(err)
		}
	}
	return schemas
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
		if err := findUngatedField(c.options.InitialVersion, packet.Message); err != nil {
			c.Failf("%s sends to %s before the finalization: %w", packet.From, packet.To, err)
		}
	}
}

// findUngatedField returns an error for a new kind of message, or for a new field that its receiver must not ignore.
func findUngatedField(version clusterversion.Version, message *wire.Message) error {
	for _, raftMessage := range message.GetStoreBatch().GetMessages() {
		for _, entry := range raftMessage.Entries {
			command, err := replica.DecodeCommand(&wire.Command{}, raft.Entry{Data: entry.Data})
			if err == nil {
				err = findNewField(version, command.ProtoReflect(), false)
			}
			if err != nil {
				return err
			}
		}
	}
	// From version 5 on, a controller ignores unknown fields only in these.
	control := message.GetControl()
	isStrict := version >= clusterversion.V5 && control != nil && control.GetHeartbeat() == nil && control.GetCellReport() == nil && control.GetOfferRange() == nil
	return findNewField(version, message.ProtoReflect(), !isStrict)
}

// strictMessages have no field that a receiver may ignore, and neither have the messages in them.
var strictMessages = map[protoreflect.Name]bool{
	"ReadRequest": true, "WriteRequest": true, "StoreRequest": true, "Descriptor": true, "RangeState": true,
}

func findNewField(version clusterversion.Version, message protoreflect.Message, mayBeIgnored bool) (err error) {
	previous, err := loadPreviousSchemas()[version].FindDescriptorByName(message.Descriptor().FullName())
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
				err = findNewField(version, value.List().Get(index).Message(), mayBeIgnored)
			}
		default:
			err = findNewField(version, value.Message(), mayBeIgnored)
		}
		return err == nil
	})
	return err
}
