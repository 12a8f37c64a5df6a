package gateway

import (
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/zephyrline/zephyr/examples/s3gateway/internal/catalog"
)

const userMetadataPrefix = "x-amz-meta-"

// attributes are the HTTP headers that S3 stores with an object.
type attributes struct {
	contentType, contentEncoding, contentDisposition, contentLanguage, cacheControl, expires *string

	userMetadata map[string]string
}

func (a *attributes) getFields() map[string]**string {
	return map[string]**string{
		"content-type": &a.contentType, "content-encoding": &a.contentEncoding,
		"content-disposition": &a.contentDisposition, "content-language": &a.contentLanguage,
		"cache-control": &a.cacheControl, "expires": &a.expires,
	}
}

// encode returns the non-empty headers by name.
func (a attributes) encode() map[string]string {
	headers := map[string]string{}
	a.removeChunkedEncoding()
	for name, field := range a.getFields() {
		if value := aws.ToString(*field); value != "" {
			headers[name] = value
		}
	}
	for name, value := range a.userMetadata {
		headers[userMetadataPrefix+name] = value
	}
	return headers
}

func decodeAttributes(headers map[string]string) attributes {
	decoded := attributes{userMetadata: map[string]string{}}
	fields := decoded.getFields()
	for name, value := range headers {
		if userName, isUserMetadata := strings.CutPrefix(name, userMetadataPrefix); isUserMetadata {
			decoded.userMetadata[userName] = value
		} else if field := fields[name]; field != nil {
			*field = &value
		}
	}
	decoded.removeChunkedEncoding() // Earlier releases have stored it.
	return decoded
}

// removeChunkedEncoding removes aws-chunked, which describes the request and not the object.
func (a *attributes) removeChunkedEncoding() {
	if a.contentEncoding != nil {
		codings := slices.DeleteFunc(strings.Split(*a.contentEncoding, ","), utils.HasAwsChunkedEncoding)
		a.contentEncoding = new(strings.TrimSpace(strings.Join(codings, ",")))
	}
}

// newProperties takes the headers of a request that creates an object. tagging is x-amz-tagging.
func newProperties(
	headers attributes, tagging *string, lockMode types.ObjectLockMode, retainUntil *time.Time, legalHold types.ObjectLockLegalHoldStatus,
) (properties catalog.Properties, err error) {
	properties.Headers = headers.encode()
	if lockMode != "" {
		properties.Lock.Retention = catalog.Retention{Mode: string(lockMode), Until: *retainUntil}
	}
	if legalHold != "" {
		properties.Lock.HasLegalHold = new(legalHold == types.ObjectLockLegalHoldStatusOn)
	}
	properties.Tags, err = backend.ParseObjectTags(aws.ToString(tagging))
	return properties, translateTagError(err)
}
