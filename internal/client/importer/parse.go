package importer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/wrapperspb"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/strictbase64"
)

// lineParser accepts what the JSON API would, in a fraction of its time (journal/import.md).
type lineParser struct {
	line    bytes.Buffer
	decoder jsontext.Decoder
	put     zephyrv1.PutRequest
	parsed  record
	// readOtherField, unless it is nil, reads the fields that an object lacks.
	readOtherField func(name string) error
	// text is the memory for a string with escapes.
	text []byte
	// These count the fields of a line that have two spellings. The decoder finds other repetitions.
	modifiedAtCount, userMetadataCount int
}

func newLineParser() *lineParser {
	return &lineParser{put: zephyrv1.PutRequest{UserMetadata: map[string]string{}}}
}

// parseLine returns a record without an origin, which is valid until the next call.
func (p *lineParser) parseLine(line []byte) (*record, error) {
	put := &p.put
	put.Bucket, put.Key, put.Size, put.Checksum, put.Location = "", "", 0, put.Checksum[:0], put.Location[:0]
	put.Attributes = put.Attributes[:0]
	clear(put.UserMetadata)
	p.modifiedAtCount, p.userMetadataCount = 0, 0
	p.parsed.modifiedAt, p.line = noModifiedAt, *bytes.NewBuffer(line)
	p.decoder.Reset(&p.line)

	err := p.readObject("the line", p.readField)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, errors.New("the line ends within a JSON value; expected one whole object per line")
	case err != nil:
		return nil, err
	case p.decoder.InputOffset() < int64(len(line)):
		return nil, fmt.Errorf("%.40q follows the object; expected one JSON object per line", line[p.decoder.InputOffset():])
	}
	p.parsed.key, p.parsed.body = keys.Append(p.parsed.key[:0], put.Bucket, put.Key), keys.AppendBody(p.parsed.body[:0], put)
	return &p.parsed, keys.ValidatePut(put)
}

// readObject calls readMember for each member, before its value.
func (p *lineParser) readObject(description string, readMember func(name []byte) error) error {
	if token, err := p.decoder.ReadToken(); err != nil {
		return fmt.Errorf("%s is not a JSON object: %w", description, err)
	} else if token.Kind() != '{' {
		return fmt.Errorf("%s starts with %.40q, expected a JSON object", description, token.String())
	}
	for p.decoder.PeekKind() != '}' {
		name, err := p.readString("a name")
		if err != nil {
			return err
		}
		if err := readMember(name); err != nil {
			return err
		}
	}
	_, err := p.decoder.ReadToken()
	return err
}

func (p *lineParser) readField(name []byte) (err error) {
	var text []byte
	switch string(name) {
	case "bucket":
		text, err = p.readString("bucket")
		p.put.Bucket = string(text)
	case "key":
		text, err = p.readString("key")
		p.put.Key = string(text)
	case "size":
		p.put.Size, err = p.readSize()
	case "checksum":
		p.put.Checksum, err = p.readBase64("checksum", p.put.Checksum)
	case "location":
		p.put.Location, err = p.readBase64("location", p.put.Location)
	case "attributes":
		p.put.Attributes, err = p.readBase64("attributes", p.put.Attributes)
	case "modified_at", "modifiedAt":
		if p.modifiedAtCount++; p.modifiedAtCount > 1 {
			return errors.New("the line has both modified_at and modifiedAt")
		}
		p.parsed.modifiedAt, err = p.readModifiedAt()
	case "user_metadata", "userMetadata":
		if p.userMetadataCount++; p.userMetadataCount > 1 {
			return errors.New("the line has both user_metadata and userMetadata")
		}
		if p.decoder.PeekKind() == 'n' {
			return p.decoder.SkipValue()
		}
		return p.readObject("user_metadata", p.readMetadataEntry)
	default:
		if p.readOtherField != nil {
			return p.readOtherField(string(name))
		}
		return fmt.Errorf("unknown field %q; expected bucket, key, size, checksum, location, attributes, user_metadata or modified_at", name)
	}
	return err
}

func (p *lineParser) readMetadataEntry(nameText []byte) error {
	name := string(nameText)
	value, err := p.readString("a value of user_metadata")
	if p.put.UserMetadata[name] = string(value); err == nil && value == nil {
		return fmt.Errorf("the value of %q in user_metadata is null, expected a string", name)
	}
	return err
}

// readString returns nil for null. The result is valid until the next call.
func (p *lineParser) readString(description string) ([]byte, error) {
	value, err := p.decoder.ReadValue()
	switch {
	case err != nil || value[0] == 'n':
		return nil, err
	case value[0] != '"':
		return nil, fmt.Errorf("%s is %.40s, expected a string", description, value)
	case bytes.IndexByte(value, '\\') < 0:
		return value[1 : len(value)-1], nil
	}
	p.text, err = jsontext.AppendUnquote(p.text[:0], value)
	return p.text, err
}

// readSize accepts a number or a string, also with a fraction of zero or an exponent.
func (p *lineParser) readSize() (uint64, error) {
	value, err := p.decoder.ReadValue()
	if err != nil || value[0] == 'n' {
		return 0, err
	}
	digits := []byte(value)
	if value[0] == '"' {
		p.text, _ = jsontext.AppendUnquote(p.text[:0], value) // The decoder has validated it.
		digits = p.text
	}
	if size, err := strconv.ParseUint(string(digits), 10, 64); err == nil {
		return size, nil
	}
	if size := (&wrapperspb.UInt64Value{}); protojson.Unmarshal(value, size) == nil && jsontext.Value(digits).IsValid() {
		return size.Value, nil
	}
	return 0, fmt.Errorf("size is %.40s, expected an integer from 0 to 2^64-1", value)
}

func (p *lineParser) readBase64(field string, buffer []byte) ([]byte, error) {
	text, err := p.readString(field)
	if err != nil {
		return nil, err
	}
	return strictbase64.AppendDecode(buffer, text, field)
}

func (p *lineParser) readModifiedAt() (int64, error) {
	text, err := p.readString("modified_at")
	if text == nil || err != nil {
		return noModifiedAt, err
	}
	modifiedAt, err := parseTime(text)
	if err != nil {
		return 0, fmt.Errorf("modified_at is %.40q, expected an RFC 3339 time such as 2024-05-06T07:08:09Z", text)
	}
	if year := modifiedAt.Year(); year < keys.MinModifiedYear || year > keys.MaxModifiedYear {
		return 0, fmt.Errorf("modified_at is %s, expected a year from %d to %d", text, keys.MinModifiedYear, keys.MaxModifiedYear)
	}
	return modifiedAt.UnixNano(), nil
}

// parseTime also accepts what databases export: a space before the time, and a shorter offset. A time
// without an offset is ambiguous.
func parseTime(text []byte) (parsed time.Time, err error) {
	if parsed.UnmarshalText(text) == nil {
		return parsed, nil
	}
	for _, offset := range []string{"Z07:00", "Z0700", "Z07"} {
		if parsed, err = time.Parse("2006-01-02T15:04:05"+offset, strings.Replace(string(text), " ", "T", 1)); err == nil {
			break
		}
	}
	return parsed, err
}
