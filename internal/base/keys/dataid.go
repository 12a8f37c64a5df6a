package keys

import (
	"fmt"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// DataID is equal for two objects or attachments of one key if they refer to the same bytes.
type DataID string

// NewDataID returns the ID of the bytes at a location that is not empty.
func NewDataID(location []byte) DataID { return "@" + DataID(location) }

// GetDataID takes the results of [SplitValue]. Without a location it uses the fields that no Update and no restore changes.
func GetDataID(modifiedUnixNanoseconds int64, body []byte) DataID {
	if location := GetLocation(body); len(location) > 0 {
		return NewDataID(location)
	}
	object := &zephyrv1.Object{}
	_ = object.UnmarshalVT(body) // The fields of a damaged body still give equal IDs for equal bodies.
	return DataID(fmt.Sprintf("%d %d %x", modifiedUnixNanoseconds, object.Size, object.Checksum))
}

// HasObjectFields reports whether the record at recordKey is an object, a noncurrent version, an attachment or a garbage entry.
func HasObjectFields(recordKey []byte) bool {
	keyspace := FindKeyspace(recordKey)
	_, suffix := keyspace.DecodeKey(recordKey)
	return keyspace == Objects || keyspace == Garbage || keyspace == History && suffix[0] == HistoryVersionKind || keyspace == Attachments && suffix[0] == AttachmentNameKind
}

// GetRecordLocation returns the location of a stored record, or nil.
func GetRecordLocation(recordKey, value []byte) []byte {
	if !HasObjectFields(recordKey) {
		return nil
	}
	return GetLocation(value)
}
