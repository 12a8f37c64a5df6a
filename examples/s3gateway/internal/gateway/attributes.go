package gateway

import (
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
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
	return decoded
}
