package promises

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// ownedWrite is a write of a bucketOwner, and what it must do.
type ownedWrite struct {
	key       string
	operation *zephyrv1.BatchOperation
	// expectedError is the code and the reason of the write's failure, or empty.
	expectedError string
	// expected is the object after the write, without the numbers and the time that it assigns.
	expected                  *zephyrv1.Object
	label, attachmentLocation string
	enqueuesPrevious          bool
}

// conditions are those of a request. A nil field sets none.
type conditions struct {
	ifExists               bool
	ifVersion, ifRevision  *uint64
	ifChecksum, ifLocation []byte
}

// pickConditions takes each condition from the current or an earlier object of key, and returns the error that they cause.
func (o *bucketOwner) pickConditions(key string) (c conditions, expectedError string) {
	current, isMet := o.objects[key], true
	for range o.random.IntN(3) {
		source := cmp.Or(pickElement(o.random, []*zephyrv1.Object{current, current, current, o.earlierObjects[key], nil}), &zephyrv1.Object{Version: 1 << 60, Revision: 1 << 60})
		switch o.random.IntN(5) {
		case 0:
			c.ifExists = true
		case 1:
			c.ifVersion = &source.Version
		case 2:
			c.ifRevision = &source.Revision
		case 3:
			c.ifChecksum = append([]byte{}, source.Checksum...)
		default:
			c.ifLocation = append([]byte{}, source.Location...)
		}
		isMet = current != nil
	}
	switch {
	case !isMet:
		return c, "failed_precondition absent"
	case c.ifVersion != nil && *c.ifVersion != current.Version, c.ifRevision != nil && *c.ifRevision != current.Revision,
		c.ifChecksum != nil && !bytes.Equal(c.ifChecksum, current.Checksum), c.ifLocation != nil && !bytes.Equal(c.ifLocation, current.Location):
		return c, "failed_precondition mismatch"
	default:
		return c, ""
	}
}

func (o *bucketOwner) buildWrite(key string, firstSentAt *timestamppb.Timestamp) ownedWrite {
	id := fmt.Sprint(o.lastWriteID.Add(1))
	w := ownedWrite{key: key, operation: &zephyrv1.BatchOperation{}, label: pickElement(o.random, []string{"", "", id}), enqueuesPrevious: o.random.IntN(4) > 0}
	var c conditions
	c, w.expectedError = o.pickConditions(key)
	attributes, metadata := pickElement(o.random, [][]byte{{}, []byte("A" + id), []byte("B")}), o.pickMetadata()
	location := []byte("object-" + id)
	switch choice := o.random.IntN(5); {
	case choice < 2:
		w.expected = &zephyrv1.Object{
			Key: key, Size: o.random.Uint64N(10), Checksum: pickElement(o.random, [][]byte{nil, []byte(id)}), Location: location, Attributes: attributes, UserMetadata: metadata,
		}
		if current := o.objects[key]; current != nil && o.random.IntN(4) == 0 {
			w.expected.Location = current.Location
		}
		put := &zephyrv1.PutRequest{
			Bucket: o.bucket, Key: key, RequestId: id, FirstSentAt: firstSentAt, ChangeLabel: w.label, EnqueuePrevious: w.enqueuesPrevious,
			IfExists: c.ifExists, IfVersion: c.ifVersion, IfRevision: c.ifRevision, IfChecksum: c.ifChecksum, IfLocation: c.ifLocation,
			Size: w.expected.Size, Checksum: w.expected.Checksum, Location: w.expected.Location, Attributes: attributes, UserMetadata: metadata,
		}
		if choice == 0 {
			w.attachmentLocation = "attachment-" + id
			put.Attachments = []*zephyrv1.AttachmentWrite{
				{Name: "part", Action: zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT, Location: []byte(w.attachmentLocation), EnqueuePrevious: true},
			}
		}
		w.operation.Request = &zephyrv1.BatchOperation_Put{Put: put}
	case choice < 4:
		update := &zephyrv1.UpdateRequest{
			Bucket: o.bucket, Key: key, RequestId: id, FirstSentAt: firstSentAt, ChangeLabel: w.label, EnqueuePrevious: w.enqueuesPrevious,
			IfExists: c.ifExists, IfVersion: c.ifVersion, IfRevision: c.ifRevision, IfChecksum: c.ifChecksum, IfLocation: c.ifLocation,
			Location: pickElement(o.random, [][]byte{nil, location}), Attributes: pickElement(o.random, [][]byte{nil, attributes}), SetMetadata: metadata,
		}
		for name := range o.pickMetadata() {
			if metadata[name] == "" {
				update.RemoveMetadata = append(update.RemoveMetadata, name)
			}
		}
		if w.expected = applyUpdate(o.objects[key], update); w.expected == nil {
			w.expectedError = cmp.Or(w.expectedError, string(codeNotFound))
		}
		w.operation.Request = &zephyrv1.BatchOperation_Update{Update: update}
	default:
		w.operation.Request = &zephyrv1.BatchOperation_Delete{Delete: &zephyrv1.DeleteRequest{
			Bucket: o.bucket, Key: key, RequestId: id, FirstSentAt: firstSentAt, ChangeLabel: w.label, EnqueuePrevious: w.enqueuesPrevious,
			IfExists: c.ifExists, IfVersion: c.ifVersion, IfRevision: c.ifRevision, IfChecksum: c.ifChecksum, IfLocation: c.ifLocation,
		}}
	}
	return w
}

func (o *bucketOwner) pickMetadata() map[string]string {
	metadata := map[string]string{}
	for range o.random.IntN(3) {
		metadata[pickElement(o.random, []string{"p", "q"})] = pickElement(o.random, []string{"1", "2"})
	}
	return metadata
}

// applyUpdate returns nil if current is nil.
func applyUpdate(current *zephyrv1.Object, update *zephyrv1.UpdateRequest) *zephyrv1.Object {
	if current == nil {
		return nil
	}
	updated := proto.CloneOf(current)
	if update.Location != nil {
		updated.Location = update.Location
	}
	if update.Attributes != nil {
		updated.Attributes = update.Attributes
	}
	updated.UserMetadata = map[string]string{}
	maps.Copy(updated.UserMetadata, current.UserMetadata)
	maps.Copy(updated.UserMetadata, update.SetMetadata)
	for _, name := range update.RemoveMetadata {
		delete(updated.UserMetadata, name)
	}
	return updated
}

// checkWrite compares w with its result and with the object that a later read has returned, and adds its effects to the
// model. result is nil if only that read has shown the write.
func (o *bucketOwner) checkWrite(w ownedWrite, result *zephyrv1.BatchResult, stored *zephyrv1.Object) error {
	previous, actualError := o.objects[w.key], result.GetError().GetCode()
	if reason, _, _ := strings.Cut(result.GetError().GetMessage(), ": "); actualError == string(codeFailedPrecondition) {
		actualError += " " + reason
	}
	if actualError != w.expectedError {
		return o.newViolation(promiseConditions, "a write of %s has the result %v, expected the error %q", w.key, result, w.expectedError)
	}
	if actualError != "" {
		w.expected = previous
	} else if w.expected != nil && stored != nil {
		if stored.Revision <= max(previous.GetRevision(), o.earlierObjects[w.key].GetRevision()) {
			return o.newViolation(promiseVersions, "%s is read as %v after a write, without a higher revision", w.key, stored)
		}
		if w.expected.Revision = stored.Revision; w.operation.GetPut() != nil {
			w.expected.Version, w.expected.ModifiedAt = stored.Revision, stored.ModifiedAt
		}
	}
	if returned := cmp.Or(result.GetPut().GetObject(), result.GetUpdate().GetObject(), stored); !proto.Equal(stored, w.expected) || !proto.Equal(stored, returned) {
		return o.newViolation(promiseLinearizability, "%s is read as %v after the result %v, expected %v", w.key, stored, result, w.expected)
	}
	if actualError == "" && (previous != nil || stored != nil) {
		o.addEffects(w, previous, stored)
	}
	return nil
}

func (o *bucketOwner) addEffects(w ownedWrite, previous, stored *zephyrv1.Object) {
	o.objects[w.key], o.earlierObjects[w.key] = stored, cmp.Or(previous, o.earlierObjects[w.key])
	if w.label != "" {
		o.changes[w.key] = append(o.changes[w.key], &zephyrv1.Change{ChangeLabel: w.label, Object: stored, Previous: previous})
	}
	if w.enqueuesPrevious && previous != nil && !bytes.Equal(previous.Location, stored.GetLocation()) {
		o.garbage[string(previous.Location)] = previous
	}
	if w.attachmentLocation != "" {
		if replaced := o.attachmentLocations[w.key]; replaced != "" {
			o.garbage[replaced] = &zephyrv1.Object{Key: w.key, Location: []byte(replaced)}
		}
		o.attachmentLocations[w.key] = w.attachmentLocation
	}
}
