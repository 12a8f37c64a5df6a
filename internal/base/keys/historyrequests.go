package keys

import (
	"cmp"
	"errors"
	"fmt"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// MaxSourceVersionBytes limits source_version.
const MaxSourceVersionBytes = 128

// ValidateGetVersion returns an error that names the first invalid field of request.
func ValidateGetVersion(request *zephyrv1.GetVersionRequest) error {
	if err := validateObjectName(request.GetBucket(), request.GetKey(), request.GetAccount()); err != nil {
		return err
	}
	return validateSelector(request.Version, request.NullVersion, request.SourceVersion)
}

// ValidateDeleteVersion returns an error that names the first invalid field of request.
func ValidateDeleteVersion(request *zephyrv1.DeleteVersionRequest) error {
	if err := validateObjectName(request.GetBucket(), request.GetKey(), request.GetAccount()); err != nil {
		return err
	}
	if request.Version == nil && !request.NullVersion && request.SourceVersion == nil {
		return errors.New("none of version, null_version and source_version is set; expected one")
	}
	return cmp.Or(
		validateSelector(request.Version, request.NullVersion, request.SourceVersion),
		validateText("change_label", request.ChangeLabel, MaxChangeLabelBytes),
		validateConditions(request.IfRevision, request.IfChecksum, request.IfLocation),
		validateWriteOptions(request.IfVersion, request.RequestId, request.FirstSentAt),
	)
}

// ValidateListVersions is like ValidateList.
func ValidateListVersions(request *zephyrv1.ListVersionsRequest) error {
	if err := ValidateList(GetListFields(request)); err != nil {
		return err
	}
	switch version := request.StartAfterVersion; {
	case version != nil && *version == 0:
		return errors.New("start_after_version is 0; versions start at 1")
	case version != nil && request.StartAfter == "":
		return errors.New("start_after_version is set without start_after")
	}
	return nil
}

// GetListFields returns the fields of request that List also has.
func GetListFields(request *zephyrv1.ListVersionsRequest) *zephyrv1.ListRequest {
	return &zephyrv1.ListRequest{
		Bucket: request.GetBucket(), Account: request.GetAccount(), Prefix: request.GetPrefix(), Delimiter: request.GetDelimiter(),
		StartAfter: request.GetStartAfter(), MaxKeys: request.GetMaxKeys(), PageToken: request.GetPageToken(), SummaryOnly: request.GetSummaryOnly(),
	}
}

// validateSelector refuses empty values, so that a missing ID never names the latest version.
func validateSelector(version *uint64, isNull bool, sourceVersion *string) error {
	switch {
	case version != nil && (isNull || sourceVersion != nil), isNull && sourceVersion != nil:
		return errors.New("version, null_version and source_version are mutually exclusive")
	case version != nil && *version == 0:
		return errors.New("version is 0; versions start at 1")
	case sourceVersion == nil:
		return nil
	case *sourceVersion == "":
		return fmt.Errorf("source_version is empty; it must have 1 to %d bytes", MaxSourceVersionBytes)
	}
	return validateText("source_version", *sourceVersion, MaxSourceVersionBytes)
}

func validateVersioning(versioning zephyrv1.Versioning, sourceVersion string) error {
	switch {
	case versioning < 0 || versioning > zephyrv1.Versioning_VERSIONING_SUSPENDED:
		return fmt.Errorf("versioning is %d; expected VERSIONING_ENABLED or VERSIONING_SUSPENDED", versioning)
	case sourceVersion == "":
		return nil
	case versioning != zephyrv1.Versioning_VERSIONING_ENABLED:
		return errors.New("source_version requires VERSIONING_ENABLED")
	}
	return validateText("source_version", sourceVersion, MaxSourceVersionBytes)
}
