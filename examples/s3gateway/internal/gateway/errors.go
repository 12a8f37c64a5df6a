package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/versity/versitygw/s3err"

	"github.com/zephyrline/zephyr/client"
	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

var s3Codes = []struct {
	cause error
	code  s3err.ErrorCode
}{
	{catalog.ErrNoSuchBucket, s3err.ErrNoSuchBucket},
	{catalog.ErrBucketExists, s3err.ErrBucketAlreadyOwnedByYou},
	{catalog.ErrBucketNotEmpty, s3err.ErrBucketNotEmpty},
	{catalog.ErrNoSuchUpload, s3err.ErrNoSuchUpload},
	{catalog.ErrNoSuchVersion, s3err.ErrNoSuchVersion},
	{catalog.ErrKeyExists, s3err.ErrPreconditionFailed},
	{catalog.ErrMismatch, s3err.ErrPreconditionFailed},
	{catalog.ErrLocked, s3err.ErrObjectLocked},
	{catalog.ErrLockDisabled, s3err.ErrMissingObjectLockConfiguration},
	{catalog.ErrLockNeedsVersioning, s3err.ErrObjectLockConfigurationNotAllowed},
	{client.ErrNotFound, s3err.ErrNoSuchKey},
	{client.ErrResourceExhausted, s3err.ErrSlowDown},
}

// translateError replaces *err with the S3 error that describes it. Every backend method that uses
// the catalog defers it. versitygw logs any other error, and answers InternalError.
func translateError(err *error) {
	if *err == nil {
		return
	}
	for _, entry := range s3Codes {
		if errors.Is(*err, entry.cause) {
			*err = s3err.GetAPIError(entry.code)
			return
		}
	}
	var failure *client.Error
	if s3Error, isS3Error := errors.AsType[s3err.S3Error](*err); isS3Error {
		*err = s3Error
	} else if marker, isMarker := errors.AsType[*catalog.DeleteMarkerError](*err); isMarker && marker.IsNamed {
		*err = s3err.GetAPIError(s3err.ErrMethodNotAllowed)
	} else if isMarker {
		*err = s3err.GetAPIError(s3err.ErrNoSuchKey)
	} else if errors.Is(*err, catalog.ErrIntentExpired) {
		*err = newRequestTimeoutError((*err).Error())
	} else if errors.Is(*err, client.ErrInvalidArgument) || errors.Is(*err, catalog.ErrInvalidVersionID) {
		*err = newInvalidArgumentError((*err).Error())
	} else if errors.As(*err, &failure) {
		slog.Warn("a metadata call failed", "error", *err)
		*err = s3err.APIError{Code: "ServiceUnavailable", Description: failure.Error(), HTTPStatusCode: http.StatusServiceUnavailable}
	}
}

func newRequestTimeoutError(description string) error {
	return s3err.APIError{Code: "RequestTimeout", Description: description, HTTPStatusCode: http.StatusBadRequest}
}

func newInvalidArgumentError(description string) error {
	return s3err.APIError{Code: "InvalidArgument", Description: description, HTTPStatusCode: http.StatusBadRequest}
}

// newNotImplementedError names the part of a request that the gateway would otherwise ignore.
func newNotImplementedError(format string, arguments ...any) error {
	err := s3err.GetAPIError(s3err.ErrNotImplemented)
	err.Description = fmt.Sprintf(format, arguments...)
	return err
}
