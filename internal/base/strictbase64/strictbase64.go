// Package strictbase64 decodes the bytes fields of JSON input.
//
// A lenient decoder drops the unused bits of the last character, so the plain texts "disk7/0042" and
// "disk7/0043" decode to one value. This package accepts only text that an encoder can produce.
package strictbase64

import (
	"bytes"
	"encoding/base64"
	"fmt"
)

var (
	paddedEncodings   = []*base64.Encoding{base64.StdEncoding.Strict(), base64.URLEncoding.Strict()}
	unpaddedEncodings = []*base64.Encoding{base64.RawStdEncoding.Strict(), base64.RawURLEncoding.Strict()}
)

// AppendDecode appends the decoded text to buffer. It accepts the standard and the URL alphabet, with
// complete padding or none, and ignores line breaks. The error names fieldName.
func AppendDecode(buffer, text []byte, fieldName string) ([]byte, error) {
	encodings := unpaddedEncodings
	if bytes.IndexByte(text, '=') >= 0 {
		encodings = paddedEncodings
	}
	for _, encoding := range encodings {
		if decoded, err := encoding.AppendDecode(buffer, text); err == nil {
			return decoded, nil
		}
	}
	return nil, fmt.Errorf("%s is %.40q, expected base64; plain text must be encoded first", fieldName, text)
}
