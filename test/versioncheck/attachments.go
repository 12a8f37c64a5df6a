package versioncheck

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

const (
	attachmentCount = 3
	putAction       = zephyrv1.AttachmentAction_ATTACHMENT_ACTION_PUT
	deleteAction    = zephyrv1.AttachmentAction_ATTACHMENT_ACTION_DELETE
	checkAction     = zephyrv1.AttachmentAction_ATTACHMENT_ACTION_CHECK
	// attachmentLocationPrefix tells the garbage of attachments from that of objects.
	attachmentLocationPrefix = "attached-"
)

var attachmentNames = [attachmentCount]string{"intent", "part/1", "part/2"}

// attachmentIDs has, for each of attachmentNames, the id of the write that has put it, or 0.
type attachmentIDs [attachmentCount]uint64

// attachmentInput is what an operation does with one attachment. The zero value is nothing.
type attachmentInput struct {
	action zephyrv1.AttachmentAction
	// id is that of the write, and ifID that of the write whose revision it expects.
	id, ifID                   uint64
	ifAbsent, ifExists, isRead bool
}

// findFailure returns the reason of the first condition of in that does not hold, or "".
func (ids attachmentIDs) findFailure(in input) string {
	for index, a := range in.attachments {
		switch {
		case a.ifAbsent && ids[index] != 0:
			return "attachment_exists"
		case (a.ifExists || a.ifID != 0) && ids[index] == 0:
			return "attachment_absent"
		case a.ifID != 0 && a.ifID != ids[index]:
			return "attachment_mismatch"
		}
	}
	return ""
}

func (ids attachmentIDs) execute(in input) (next, read attachmentIDs) {
	for index, a := range in.attachments {
		switch {
		case a.isRead:
			read[index] = ids[index]
		case a.action == putAction:
			ids[index] = a.id
		case a.action == deleteAction:
			ids[index] = 0
		}
	}
	return ids, read
}

// drawAttachments sets in.attachments for the write with id, and returns them as a request has them.
func (r *Recorder) drawAttachments(random *rand.Rand, key string, id uint64, in *input) (writes []*zephyrv1.AttachmentWrite) {
	for len(writes) == 0 {
		for index, name := range attachmentNames {
			if random.IntN(2) == 0 {
				continue
			}
			a := attachmentInput{id: id, action: []zephyrv1.AttachmentAction{putAction, putAction, deleteAction, checkAction}[random.IntN(4)]}
			write := &zephyrv1.AttachmentWrite{Name: name, Action: a.action}
			switch choice, seenID := random.IntN(6), r.seenAttachments[key][index]; {
			case choice == 0:
				a.ifAbsent, write.IfAbsent = true, true
			case choice == 1 && seenID != 0:
				a.ifID, write.IfRevision = seenID, new(r.attachmentRevisions[seenID])
			case choice == 2 || a.action == checkAction:
				a.ifExists, write.IfExists = true, true
			}
			if a.action == putAction {
				write.Value, write.Location = fmt.Append(nil, id), fmt.Append(nil, attachmentLocationPrefix, id, "-", name)
			}
			in.attachments[index], writes = a, append(writes, write)
		}
	}
	return writes
}

// extendWrite gives attachments to half of the puts and deletes, and takes versioning from half of those that add a null version.
func (r *Recorder) extendWrite(random *rand.Rand, key string, in *input, request *zephyrv1.BatchOperation) {
	var attachments []*zephyrv1.AttachmentWrite
	if random.IntN(2) == 0 {
		attachments = r.drawAttachments(random, key, in.added.id, in)
	}
	in.lacksVersioning = in.added.isNull && random.IntN(2) == 0
	if put := request.GetPut(); put != nil {
		if put.Attachments = attachments; in.lacksVersioning {
			put.Versioning = zephyrv1.Versioning_VERSIONING_UNSPECIFIED
		}
	} else if deletion := request.GetDelete(); in.lacksVersioning {
		in.kind, deletion.Attachments, deletion.Versioning, deletion.ModifiedAt = kindRemove, attachments, zephyrv1.Versioning_VERSIONING_UNSPECIFIED, nil
	} else {
		deletion.Attachments = attachments
	}
}

// StartAttachmentWrite is like StartWrite for a WriteAttachments. It requires HasAttachments.
func (r *Recorder) StartAttachmentWrite(random *rand.Rand, key string, start int64, firstSentAt time.Time) *Write {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastID++
	in := input{kind: kindAttach, added: version{id: r.lastID}}
	request := &zephyrv1.WriteAttachmentsRequest{
		Bucket: r.Bucket, Key: key, RequestId: fmt.Sprint(r.lastID), FirstSentAt: timestamppb.New(firstSentAt), Attachments: r.drawAttachments(random, key, r.lastID, &in),
	}
	return &Write{Key: key, AttachmentRequest: request, operation: r.addOperation(key, in, nil, Interval{start, math.MaxInt64})}
}

// FinishAttachmentWrite records the success of a result of StartAttachmentWrite. FinishWrite takes a failure.
func (r *Recorder) FinishAttachmentWrite(w *Write, revision uint64, end int64) {
	r.FinishWrite(w, &zephyrv1.BatchResult{}, end)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordRevision(w.operation.Input.(input).added.id, revision)
}

func (r *Recorder) recordRevision(id, revision uint64) {
	if earlier, exists := r.attachmentRevisions[id]; exists && earlier != revision {
		r.errs = append(r.errs, fmt.Errorf("the attachments of write %d have the revision %d, and had %d", id, revision, earlier))
	}
	r.attachmentRevisions[id] = revision
}

// describeAttachments checks attachments, which must be ordered, and returns their ids by key.
func (r *Recorder) describeAttachments(attachments []*zephyrv1.Attachment) map[string]attachmentIDs {
	described := map[string]attachmentIDs{}
	for position, a := range attachments {
		var id uint64
		_, err := fmt.Sscan(string(a.Value), &id)
		index, previous := slices.Index(attachmentNames[:], a.Name), attachments[max(0, position-1)]
		if err != nil || index < 0 || a.Bucket != r.Bucket || position > 0 && cmp.Or(cmp.Compare(previous.Key, a.Key), cmp.Compare(previous.Name, a.Name)) >= 0 {
			r.errs = append(r.errs, fmt.Errorf("the attachment at index %d is wrong among %v", position, attachments))
			continue
		}
		r.recordRevision(id, a.Revision)
		ids := described[a.Key]
		ids[index] = id
		described[a.Key], r.seenAttachments[a.Key] = ids, ids
	}
	return described
}

func newAttachmentRead(kind operationKind) (in input) {
	for index := range in.attachments {
		in.attachments[index].isRead = true
	}
	in.kind = kind
	return in
}

// RecordAttachments records all attachments that key had at one moment of call.
func (r *Recorder) RecordAttachments(key string, attachments []*zephyrv1.Attachment, call Interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addOperation(key, newAttachmentRead(kindListAttachments), &output{attachments: r.describeAttachments(attachments)[key]}, call)
}

// RecordAttachmentListing records all pages of a listing of r.Keys with namePrefix, as a separate read of each attachment.
func (r *Recorder) RecordAttachmentListing(namePrefix string, attachments []*zephyrv1.Attachment, call Interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	described := r.describeAttachments(attachments)
	for _, key := range r.Keys {
		for index, name := range attachmentNames {
			in, out := input{kind: kindListAttachments}, &output{}
			if in.attachments[index].isRead, out.attachments[index] = strings.HasPrefix(name, namePrefix), described[key][index]; in.attachments[index].isRead || out.attachments[index] != 0 {
				r.addOperation(key, in, out, call)
			}
		}
	}
}

// RecordState records the versions and the attachments that key had at one and the same moment of call.
func (r *Recorder) RecordState(key string, entries []*zephyrv1.VersionEntry, attachments []*zephyrv1.Attachment, call Interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	out := r.describeEntries(key, entries)
	out.attachments = r.describeAttachments(attachments)[key]
	r.addOperation(key, newAttachmentRead(kindList), out, call)
}

// IsAttachmentGarbage reports whether entry has the location of an attachment.
func IsAttachmentGarbage(entry *zephyrv1.GarbageEntry) bool {
	return strings.HasPrefix(string(entry.Object.Location), attachmentLocationPrefix)
}

// CheckAttachments requires that the location of each attachment that a write has put is exactly once among attachments and
// garbage, which are of one moment. No other location may be, unless its write has an unknown outcome.
func (q *Queues) CheckAttachments(attachments []*zephyrv1.Attachment, garbage []*zephyrv1.GarbageEntry) error {
	counts := map[string]int{}
	for _, a := range attachments {
		counts[a.Key+" "+string(a.Location)]++
	}
	for _, entry := range garbage {
		counts[entry.Object.Key+" "+string(entry.Object.Location)]++
	}
	for _, w := range q.writes {
		for _, a := range w.listAttachments() {
			count, out := counts[w.Key+" "+string(a.Location)], w.operation.Output.(*output)
			if a.Action == putAction && (count > 1 || out != nil && out.isRefused != (count == 0)) {
				return fmt.Errorf("%s is %d times among the attachments and the garbage of %q, and its write has the result %v", a.Location, count, w.Key, w.result)
			}
		}
	}
	return nil
}

func (w *Write) listAttachments() []*zephyrv1.AttachmentWrite {
	return slices.Concat(w.AttachmentRequest.GetAttachments(), w.Request.GetPut().GetAttachments(), w.Request.GetDelete().GetAttachments())
}
