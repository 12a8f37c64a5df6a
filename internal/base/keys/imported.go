package keys

import (
	"fmt"
	"time"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// A stored time is a 64-bit count of nanoseconds.
const minModifiedYear, maxModifiedYear = 1678, 2261

// ConvertToPut returns the request that would write the same fields. It shares their memory.
func ConvertToPut(object *zephyrv1.ImportedObject) *zephyrv1.PutRequest {
	return &zephyrv1.PutRequest{
		Bucket: object.GetBucket(), Key: object.GetKey(), Size: object.GetSize(),
		Checksum: object.GetChecksum(), Location: object.GetLocation(), UserMetadata: object.GetUserMetadata(),
	}
}

// ValidateImported returns an error that names the first field of object that is past its limit.
func ValidateImported(object *zephyrv1.ImportedObject) error {
	if modifiedAt := object.GetModifiedAt(); modifiedAt != nil {
		if year := modifiedAt.AsTime().Year(); !modifiedAt.IsValid() || year < minModifiedYear || year > maxModifiedYear {
			return fmt.Errorf("modified_at is %s, expected a year from %d to %d", modifiedAt.AsTime().Format(time.RFC3339), minModifiedYear, maxModifiedYear)
		}
	}
	return ValidatePut(ConvertToPut(object))
}
