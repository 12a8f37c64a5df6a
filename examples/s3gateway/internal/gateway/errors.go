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
	{catalog.ErrPartReplaced, s3err.ErrInvalidPart},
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
	} else if errors.Is(*err, client.ErrInvalidArgument) {
		*err = newInvalidArgumentError((*err).Error())
	} else if errors.As(*err, &failure) {
		slog.Warn("a metadata call failed", "error", *err)
		*err = s3err.APIError{Code: "ServiceUnavailable", Description: failure.Error(), HTTPStatusCode: http.StatusServiceUnavailable}
	}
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

// rejectVersionID accepts only "null", the version of every object in an unversioned bucket.
func rejectVersionID(id *string) error {
	if id != nil && *id != "" && *id != "null" {
		return newNotImplementedError("version ID %q is not supported: buckets are not versioned", *id)
	}
	return nil
}
