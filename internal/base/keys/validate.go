package keys

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// The limits of request fields.
const (
	MaxBucketBytes       = 255
	MaxKeyBytes          = 1024
	MaxAccountBytes      = 255
	MaxChecksumBytes     = 64
	MaxLocationBytes     = 1 << 10
	MaxUserMetadataBytes = 8 << 10 // names and values together
	MaxAttributesBytes   = 256
	MaxRemovedNames      = 1000 // of remove_metadata
	MaxChangeLabelBytes  = 256
	MaxRequestIDBytes    = 64
	MaxPageTokenBytes    = 2 << 10
	// MaxListKeys is the default and the cap of max_keys.
	MaxListKeys = 1000
	// MaxPageBytes ends a page early, with the item that reaches it. It bounds the time for which a page
	// occupies the event loops on its way.
	MaxPageBytes = 256 << 10
	// MaxObjectBytes is the size of an encoded object with every field at its limit, if its metadata has
	// few entries.
	MaxObjectBytes = MaxKeyBytes + MaxChecksumBytes + MaxLocationBytes + MaxUserMetadataBytes + MaxAttributesBytes + MaxSourceVersionBytes + 256
	// MinModifiedYear and MaxModifiedYear bound modified_at, which a write has as a 64-bit count of nanoseconds.
	MinModifiedYear = 1678
	MaxModifiedYear = 2261
)

// EstimatePageBytes returns the memory to reserve for the reply to request.
func EstimatePageBytes(request *zephyrv1.ListRequest) int {
	return EstimatePageBytesOf(int(request.GetMaxKeys()))
}

// EstimatePageBytesOf is EstimatePageBytes for a request with maxKeys.
func EstimatePageBytesOf(maxKeys int) int {
	return min(cmp.Or(max(0, maxKeys), MaxListKeys), MaxPageBytes/MaxObjectBytes+2) * MaxObjectBytes
}

// ValidateGet returns an error that names the first invalid field of request.
func ValidateGet(request *zephyrv1.GetRequest) error {
	return validateObjectName(request.GetBucket(), request.GetKey(), request.GetAccount())
}

// ValidatePut returns an error that names the first invalid field of request.
func ValidatePut(request *zephyrv1.PutRequest) error {
	if err := validateObjectName(request.GetBucket(), request.GetKey(), request.GetAccount()); err != nil {
		return err
	}
	if request.IfVersion != nil && request.IfAbsent {
		return errors.New("if_version and if_absent are mutually exclusive")
	}
	if request.IfAbsent && HasVersion5Condition(request) {
		return errors.New("if_absent excludes if_exists, if_revision, if_checksum and if_location")
	}
	return cmp.Or(
		validateLength("checksum", len(request.Checksum), MaxChecksumBytes),
		validateLength("location", len(request.Location), MaxLocationBytes),
		validateLength("attributes", len(request.Attributes), MaxAttributesBytes),
		ValidateMetadata("user_metadata", request.UserMetadata),
		validateTime("modified_at", request.ModifiedAt),
		validateAttachmentWrites(request.Attachments, MaxObjectAttachmentWrites, MaxObjectAttachmentWriteBytes),
		validateVersioning(request.Versioning, request.SourceVersion),
		validateConditions(request.IfRevision, request.IfChecksum, request.IfLocation),
		validateText("change_label", request.ChangeLabel, MaxChangeLabelBytes),
		validateWriteOptions(request.IfVersion, request.RequestId, request.FirstSentAt),
	)
}

// ValidateDelete returns an error that names the first invalid field of request.
func ValidateDelete(request *zephyrv1.DeleteRequest) error {
	if err := validateObjectName(request.GetBucket(), request.GetKey(), request.GetAccount()); err != nil {
		return err
	}
	if request.ModifiedAt != nil && request.Versioning == zephyrv1.Versioning_VERSIONING_UNSPECIFIED {
		return errors.New("modified_at requires versioning, because it is the time of the delete marker")
	}
	return cmp.Or(
		validateTime("modified_at", request.ModifiedAt),
		validateAttachmentWrites(request.Attachments, MaxObjectAttachmentWrites, MaxObjectAttachmentWriteBytes),
		validateVersioning(request.Versioning, request.SourceVersion),
		validateConditions(request.IfRevision, request.IfChecksum, request.IfLocation),
		validateText("change_label", request.ChangeLabel, MaxChangeLabelBytes),
		validateWriteOptions(request.IfVersion, request.RequestId, request.FirstSentAt),
	)
}

// ValidateUpdate returns an error that names the first invalid field of request. Only the range's state
// tells whether the merged user_metadata is within its limit.
func ValidateUpdate(request *zephyrv1.UpdateRequest) error {
	if err := validateObjectName(request.GetBucket(), request.GetKey(), request.GetAccount()); err != nil {
		return err
	}
	return cmp.Or(
		validateSelector(request.Version, request.NullVersion, request.SourceVersion),
		validateLength("location", len(request.Location), MaxLocationBytes),
		validateLength("attributes", len(request.Attributes), MaxAttributesBytes),
		ValidateMetadata("set_metadata", request.SetMetadata),
		validateRemovedNames(request),
		validateConditions(request.IfRevision, request.IfChecksum, request.IfLocation),
		validateText("change_label", request.ChangeLabel, MaxChangeLabelBytes),
		validateWriteOptions(request.IfVersion, request.RequestId, request.FirstSentAt),
	)
}

func validateRemovedNames(request *zephyrv1.UpdateRequest) error {
	if count := len(request.RemoveMetadata); count > MaxRemovedNames {
		return fmt.Errorf("remove_metadata has %d names; the limit is %d", count, MaxRemovedNames)
	}
	byteCount := 0
	for _, name := range request.RemoveMetadata {
		if !utf8.ValidString(name) {
			return errors.New("remove_metadata has a name that is not valid UTF-8")
		}
		if _, isSet := request.SetMetadata[name]; isSet {
			return fmt.Errorf("set_metadata and remove_metadata both have the name %.64q", name)
		}
		byteCount += len(name)
	}
	return validateLength("remove_metadata", byteCount, MaxUserMetadataBytes)
}

// ConditionalRequest is the request of a write to an object.
type ConditionalRequest interface {
	GetIfExists() bool
	GetIfRevision() uint64
	GetIfChecksum() []byte
	GetIfLocation() []byte
}

// HasVersion5Condition reports whether request has a condition other than if_version and if_absent.
func HasVersion5Condition(request ConditionalRequest) bool {
	return request.GetIfExists() || request.GetIfRevision() != 0 || request.GetIfChecksum() != nil || request.GetIfLocation() != nil
}

func validateConditions(ifRevision *uint64, ifChecksum, ifLocation []byte) error {
	if ifRevision != nil && *ifRevision == 0 {
		return errors.New("if_revision is 0; revisions start at 1")
	}
	return cmp.Or(validateLength("if_checksum", len(ifChecksum), MaxChecksumBytes), validateLength("if_location", len(ifLocation), MaxLocationBytes))
}

// EncodeOptionalTime returns the Unix nanoseconds of a validated timestamp, or nil for nil.
func EncodeOptionalTime(timestamp *timestamppb.Timestamp) *int64 {
	if timestamp == nil {
		return nil
	}
	return new(timestamp.AsTime().UnixNano())
}

// validateTime accepts nil.
func validateTime(field string, timestamp *timestamppb.Timestamp) error {
	if timestamp == nil {
		return nil
	}
	if year := timestamp.AsTime().Year(); !timestamp.IsValid() || year < MinModifiedYear || year > MaxModifiedYear {
		return fmt.Errorf("%s is not a valid timestamp in the years %d to %d", field, MinModifiedYear, MaxModifiedYear)
	}
	return nil
}

// ValidateList returns an error that names the first invalid field of request. It checks only the
// length of the page token.
func ValidateList(request *zephyrv1.ListRequest) error {
	if request.GetMaxKeys() < 0 {
		return fmt.Errorf("max_keys is %d; it must not be negative", request.MaxKeys)
	}
	return cmp.Or(
		ValidateBucket(request.GetBucket()),
		validateText("account", request.GetAccount(), MaxAccountBytes),
		validateText("prefix", request.GetPrefix(), MaxKeyBytes),
		validateText("delimiter", request.GetDelimiter(), MaxKeyBytes),
		validateText("start_after", request.GetStartAfter(), MaxKeyBytes),
		validateLength("page_token", len(request.GetPageToken()), MaxPageTokenBytes),
	)
}

// ValidateBucket returns an error unless bucket is 1 to 255 bytes of [A-Za-z0-9._-].
func ValidateBucket(bucket string) error {
	if bucket == "" {
		return fmt.Errorf("bucket is empty; it must have 1 to %d bytes", MaxBucketBytes)
	}
	for index := range len(bucket) {
		if c := bucket[index]; !isBucketByte(c) {
			return fmt.Errorf("bucket has byte %#02x at index %d; only [A-Za-z0-9._-] is allowed", c, index)
		}
	}
	return validateLength("bucket", len(bucket), MaxBucketBytes)
}

// ValidateKey returns an error unless key is 1 to 1,024 bytes of UTF-8.
func ValidateKey(key string) error {
	if key == "" {
		return fmt.Errorf("key is empty; it must have 1 to %d bytes", MaxKeyBytes)
	}
	return validateText("key", key, MaxKeyBytes)
}

func isBucketByte(c byte) bool {
	return 'a' <= c && c <= 'z' || '0' <= c && c <= '9' || 'A' <= c && c <= 'Z' || c == '-' || c == '.' || c == '_'
}

func validateObjectName(bucket, key, account string) error {
	if err := ValidateBucket(bucket); err != nil {
		return err
	}
	if err := ValidateKey(key); err != nil {
		return err
	}
	return validateText("account", account, MaxAccountBytes)
}

func validateWriteOptions(ifVersion *uint64, requestID string, firstSentAt *timestamppb.Timestamp) error {
	if ifVersion != nil && *ifVersion == 0 {
		return errors.New("if_version is 0; versions start at 1")
	}
	if firstSentAt != nil && !firstSentAt.IsValid() {
		return errors.New("first_sent_at is not a valid timestamp in the years 1 to 9999")
	}
	if requestID != "" && firstSentAt == nil {
		return errors.New("request_id is set without first_sent_at; send the time of the first attempt with every attempt, so that a delayed one cannot apply twice")
	}
	return validateLength("request_id", len(requestID), MaxRequestIDBytes)
}

// ValidateMetadata returns an error that names field unless metadata is valid as the user_metadata of an object.
func ValidateMetadata(field string, metadata map[string]string) error {
	byteCount := 0
	for name, value := range metadata {
		if !utf8.ValidString(name) || !utf8.ValidString(value) {
			return fmt.Errorf("%s has a name or value that is not valid UTF-8", field)
		}
		byteCount += len(name) + len(value)
	}
	return validateLength(field, byteCount, MaxUserMetadataBytes)
}

func validateText(field, text string, maxBytes int) error {
	if len(text) <= maxBytes && !utf8.ValidString(text) {
		return fmt.Errorf("%s is not valid UTF-8", field)
	}
	return validateLength(field, len(text), maxBytes)
}

func validateLength(field string, byteCount, maxBytes int) error {
	if byteCount > maxBytes {
		return fmt.Errorf("%s has %d bytes; the limit is %d", field, byteCount, maxBytes)
	}
	return nil
}
