package catalog

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"
)

// The user metadata of an object's record, beside its HTTP headers, whose names have no colon. Each tag is an
// entry of its own, so that Scan can select by it.
const (
	tagFieldPrefix     = ":tag:"
	checksumField      = ":checksum"
	retentionModeField = ":retention-mode"
	retainUntilField   = ":retain-until"
	legalHoldField     = ":legal-hold"
)

// maxRetainUntil is the last time that RFC 3339 can express in UTC. A request in another zone can name a later one.
var maxRetainUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)

// Properties are what S3 stores with the bytes of an object.
type Properties struct {
	// Headers are the content headers and x-amz-meta-*, by their names in lower case.
	Headers  map[string]string
	Tags     map[string]string
	Checksum Checksum
	Lock     Lock
}

// Checksum is an x-amz-checksum-* value. Every field may be empty, and none has a space.
type Checksum struct {
	Algorithm string `json:"algorithm,omitempty"`
	Type      string `json:"type,omitempty"`
	Value     string `json:"value,omitempty"`
}

func encodeTags(tags map[string]string) map[string]string {
	fields := map[string]string{}
	for key, value := range tags {
		fields[tagFieldPrefix+key] = value
	}
	return fields
}

func (p Properties) encode() map[string]string {
	fields := encodeTags(p.Tags)
	maps.Copy(fields, p.Headers)
	if checksum := p.Checksum; checksum.Algorithm != "" {
		fields[checksumField] = checksum.Algorithm + " " + checksum.Type + " " + checksum.Value
	}
	if retention := p.Lock.Retention; retention.Mode != "" {
		fields[retentionModeField], fields[retainUntilField] = retention.Mode, strconv.FormatInt(retention.Until.UnixMilli(), 10)
	}
	if p.Lock.HasLegalHold != nil {
		fields[legalHoldField] = strconv.FormatBool(*p.Lock.HasLegalHold)
	}
	return fields
}

func decodeProperties(fields map[string]string) (Properties, error) {
	p := Properties{Headers: map[string]string{}, Tags: map[string]string{}}
	for name, value := range fields {
		switch tagKey, isTag := strings.CutPrefix(name, tagFieldPrefix); {
		case isTag:
			p.Tags[tagKey] = value
		case name == checksumField:
			p.Checksum.Algorithm, value, _ = strings.Cut(value, " ")
			p.Checksum.Algorithm = strings.ToUpper(p.Checksum.Algorithm) // An earlier release has stored it as a copy had named it.
			p.Checksum.Type, p.Checksum.Value, _ = strings.Cut(value, " ")
		case name == retentionModeField:
			until, err := strconv.ParseInt(fields[retainUntilField], 10, 64)
			if err != nil {
				return p, fmt.Errorf("decode the field %s: %w", retainUntilField, err)
			}
			p.Lock.Retention = Retention{Mode: value, Until: time.UnixMilli(min(until, maxRetainUntil.UnixMilli())).UTC()}
		case name == legalHoldField:
			p.Lock.HasLegalHold = new(value != "false")
		case !strings.HasPrefix(name, ":"):
			p.Headers[name] = value
		}
	}
	return p, nil
}
