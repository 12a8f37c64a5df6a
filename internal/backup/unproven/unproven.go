// Package unproven defines the file of the writes that a salvage could read and could not prove. It has one
// JSON line per key. docs/salvage.md describes the fields.
package unproven

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/strictbase64"
	"github.com/zephyrline/zephyr/internal/base/textinput"
)

// Line is the unproven writes of one key.
type Line struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// BackupVersion is that of the key's object in the backup, or 0 if it has none.
	BackupVersion uint64 `json:"backup_version,string"`
	// BackupRevision is that object's revision, or 0 if it equals BackupVersion.
	BackupRevision uint64 `json:"backup_revision,omitzero,string"`
	// BackupIsVersioned is that object's is_versioned.
	BackupIsVersioned bool `json:"backup_is_versioned,omitzero"`
	// Writes are in the order of each range's log, and otherwise of the leaders' clocks.
	Writes []Write `json:"writes"`
}

// Operation is the kind of a Write.
type Operation string

// The operations. Other is everything that an import does not load, such as a garbage record.
const (
	Put           Operation = "put"
	Delete        Operation = "delete"
	Update        Operation = "update"
	DeleteVersion Operation = "delete_version"
	Other         Operation = "other"
)

// Write is a write in a log entry, or a stored record.
type Write struct {
	Operation Operation `json:"operation"`
	// Source names the log entry or the disk.
	Source string `json:"source,omitzero"`
	// Time is that of the log entry, or the object's modified_at.
	Time      time.Time `json:"time,omitzero"`
	IfAbsent  bool      `json:"if_absent,omitzero"`
	IfVersion uint64    `json:"if_version,omitzero,string"`
	// The conditions of version 5.
	IfExists   bool   `json:"if_exists,omitzero"`
	IfRevision uint64 `json:"if_revision,omitzero,string"`
	IfChecksum Bytes  `json:"if_checksum,omitzero"`
	IfLocation Bytes  `json:"if_location,omitzero"`
	// IfLatestVersion is the condition of version 6.
	IfLatestVersion *uint64 `json:"if_latest_version,omitzero,string"`
	// HasAttachments marks a logged write with attachments. RawValue has them.
	HasAttachments bool `json:"has_attachments,omitzero"`
	// IsUnordered marks a deletion in a table file, which has neither a version nor a time.
	IsUnordered bool `json:"is_unordered,omitzero"`
	// Version is that of a stored object, or the one that an update or delete_version names. The version of a logged put is unknown.
	Version       uint64 `json:"version,omitzero,string"`
	NullVersion   bool   `json:"null_version,omitzero"`
	SourceVersion string `json:"source_version,omitzero"`
	// Versioning is the name of a zephyr.v1.Versioning. A stored object has VERSIONING_ENABLED for is_versioned.
	Versioning string `json:"versioning,omitzero"`
	// Revision is that of a stored object whose Time is not that of its last write, and otherwise 0.
	Revision   uint64 `json:"revision,omitzero,string"`
	Size       uint64 `json:"size,omitzero,string"`
	Checksum   Bytes  `json:"checksum,omitzero"`
	Location   Bytes  `json:"location,omitzero"`
	Attributes Bytes  `json:"attributes,omitzero"`
	// UserMetadata of an update is its set_metadata.
	UserMetadata   map[string]string `json:"user_metadata,omitempty"`
	RemoveMetadata []string          `json:"remove_metadata,omitempty"`
	// ModifiedAt is set if a logged put has that field.
	ModifiedAt time.Time `json:"modified_at,omitzero"`
	// RawKey and RawValue are the stored record of the operation Other. For a logged one, RawValue is the wire.Write.
	RawKey   Bytes `json:"raw_key,omitzero"`
	RawValue Bytes `json:"raw_value,omitzero"`
}

// Bytes is base64 in JSON.
type Bytes []byte

// UnmarshalText refuses base64 that is not canonical.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = strictbase64.AppendDecode([]byte{}, text, "the value")
	return err
}

// NewPut returns the put of a stored value or of a body.
func NewPut(value []byte) (Write, error) {
	object := &zephyrv1.Object{}
	err := object.UnmarshalVT(value)
	write := Write{Operation: Put, Version: object.Version, Size: object.Size, Checksum: object.Checksum, Location: object.Location, UserMetadata: object.UserMetadata}
	write.Revision, write.Attributes = object.Revision, object.Attributes
	if write.SourceVersion = object.SourceVersion; object.IsVersioned {
		write.Versioning = zephyrv1.Versioning_VERSIONING_ENABLED.String()
	}
	if object.ModifiedAt != nil {
		write.Time = object.ModifiedAt.AsTime()
	}
	return write, err
}

// NewPutRequest returns write as a request without a condition.
func (l *Line) NewPutRequest(write *Write) *zephyrv1.PutRequest {
	request := &zephyrv1.PutRequest{
		Bucket: l.Bucket, Key: l.Key, Size: write.Size, Checksum: write.Checksum, Location: write.Location, UserMetadata: write.UserMetadata, Attributes: write.Attributes,
		Versioning: zephyrv1.Versioning(zephyrv1.Versioning_value[write.Versioning]), SourceVersion: write.SourceVersion,
	}
	if !write.ModifiedAt.IsZero() {
		request.ModifiedAt = timestamppb.New(write.ModifiedAt)
	}
	return request
}

// GetBackupRevision returns the revision of the key's object in the backup, or 0 if it has none.
func (l *Line) GetBackupRevision() uint64 { return max(l.BackupRevision, l.BackupVersion) }

// GetRevision returns the revision of a stored object, or 0 for a logged write.
func (w *Write) GetRevision() uint64 {
	if w.Operation != Put {
		return 0
	}
	return max(w.Revision, w.Version)
}

// FindLastEffective returns the last write whose condition holds if all of l.Writes follow the backup, or nil.
// isDecided is false if that depends on an unknown version or order, or on fields of the object, which l lacks.
func (l *Line) FindLastEffective() (last *Write, isDecided bool) {
	// version and revision are 0 after a logged put, which gets a number above highestRevision.
	exists, version, revision, highestRevision := l.BackupVersion != 0, l.BackupVersion, l.GetBackupRevision(), l.GetBackupRevision()
	if l.hasUnorderedRecord() || l.needsHistory() || l.needsAttachments() {
		return nil, false
	}
	isDecided = true
	for index := range l.Writes {
		switch write := &l.Writes[index]; {
		case write.Operation == Other, write.GetRevision() != 0 && write.GetRevision() < highestRevision, write.IfAbsent && exists, write.IfExists && !exists:
		case write.IsUnordered:
			isDecided = isDecided && !exists
		case write.IfVersion != 0 && write.IfVersion != version:
			isDecided = isDecided && write.IfVersion <= highestRevision
		case write.IfRevision != 0 && write.IfRevision != revision:
			isDecided = isDecided && write.IfRevision <= highestRevision
		case write.Operation == Update, write.IfChecksum != nil, write.IfLocation != nil:
			isDecided = isDecided && !exists
		default:
			last, exists, version, revision = write, write.Operation == Put, write.Version, write.GetRevision()
			highestRevision = max(highestRevision, revision)
			isDecided = isDecided || !write.IfAbsent && !write.IfExists && write.IfVersion == 0 && write.IfRevision == 0
		}
	}
	return last, isDecided
}

// hasUnorderedRecord reports whether l has a logged write and a stored object that may be earlier or later than that.
func (l *Line) hasUnorderedRecord() bool {
	var revision uint64
	for index := range l.Writes {
		revision = max(revision, l.Writes[index].Revision)
	}
	return revision != 0 && slices.ContainsFunc(l.Writes, func(w Write) bool {
		// A write that expects a lower revision cannot take effect after that object.
		return w.Operation != Other && w.GetRevision() == 0 && (w.IfRevision == 0 || w.IfRevision >= revision)
	})
}

// needsHistory reports whether the writes of l change the key's history in a way that one conditional write cannot repeat.
func (l *Line) needsHistory() bool {
	return slices.ContainsFunc(l.Writes, func(w Write) bool {
		switch {
		case w.Operation == Other:
			return keys.FindKeyspace(w.RawKey) == keys.History && !l.isHeadWithoutVersions(&w)
		case w.IfLatestVersion != nil: // l lacks the backup's delete markers.
			return true
		case w.GetRevision() != 0 || w.IsUnordered: // The write that has stored this may have kept the backup's version.
			return w.Versioning != "" || l.BackupIsVersioned
		case w.Operation == Update:
			return w.Version != 0 && w.Version != l.BackupVersion || w.NullVersion || w.SourceVersion != ""
		default: // No condition keeps a delete marker above no object from being added twice.
			return w.Operation == DeleteVersion || w.Versioning != "" && (len(l.Writes) > 1 || w.Operation == Delete && l.BackupVersion == 0)
		}
	})
}

// isHeadWithoutVersions reports whether w is a head that only records the enqueued locations of a key without a history.
func (l *Line) isHeadWithoutVersions(w *Write) bool {
	isHead := bytes.Equal(w.RawKey, keys.AppendHistoryHeadKey(nil, keys.Encode(l.Bucket, l.Key)))
	return isHead && len(w.RawValue) > 0 && keys.DecodeHistoryHead(w.RawValue) == keys.HistoryHead{}
}

// needsAttachments reports whether a put or delete of l may have depended on attachments, or have changed any. Repeating it
// alone could leave an attachment whose location the object has taken over, and whose later removal would free those bytes.
func (l *Line) needsAttachments() bool {
	changesObject := slices.ContainsFunc(l.Writes, func(w Write) bool { return w.Operation != Other })
	return changesObject && slices.ContainsFunc(l.Writes, func(w Write) bool {
		return w.HasAttachments && w.Operation != Other || keys.FindKeyspace(w.RawKey) == keys.Attachments
	})
}

func (l *Line) validate() error {
	err := errors.Join(keys.ValidateBucket(l.Bucket), keys.ValidateKey(l.Key))
	for index := 0; index < len(l.Writes) && err == nil; index++ {
		write := &l.Writes[index]
		if write.Versioning != "" && zephyrv1.Versioning_value[write.Versioning] == 0 {
			return fmt.Errorf("versioning is %q, expected VERSIONING_ENABLED or VERSIONING_SUSPENDED", write.Versioning)
		}
		switch write.Operation {
		case Put:
			err = keys.ValidatePut(l.NewPutRequest(write))
		case Delete, Update, DeleteVersion, Other:
		default:
			err = fmt.Errorf("operation is %q, expected put, delete, update, delete_version or other", write.Operation)
		}
	}
	return err
}

// checkNoNull returns an error if the valid JSON text has a null, which would drop a condition or become an empty value.
func checkNoNull(text []byte) error {
	for decoder := jsontext.NewDecoder(bytes.NewBuffer(text)); decoder.InputOffset() < int64(len(text)); {
		if token, err := decoder.ReadToken(); err != nil {
			return err
		} else if token.Kind() == 'n' {
			return fmt.Errorf("%q is null; give it a value, or omit the field", decoder.StackPointer())
		}
	}
	return nil
}

// WriteLine encodes line to output.
func WriteLine(output io.Writer, line *Line) error {
	encoded, err := json.Marshal(line, json.Deterministic(true))
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}

// VisitLines calls visit for each line of input, until one is invalid.
func VisitLines(input io.Reader, visit func(line *Line) error) error {
	input, err := textinput.Decode(input)
	if err != nil {
		return err
	}
	reader := bufio.NewReader(input)
	for number := 1; ; number++ {
		text, readErr := reader.ReadBytes('\n')
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return readErr
		}
		if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff"))); len(text) > 0 {
			line := &Line{}
			err := json.Unmarshal(text, line, json.RejectUnknownMembers(true))
			if err == nil {
				err = cmp.Or(checkNoNull(text), line.validate())
			}
			if err != nil {
				return fmt.Errorf("line %d: %w", number, err)
			}
			if err := visit(line); err != nil {
				return err
			}
		}
		if readErr != nil {
			return nil
		}
	}
}
