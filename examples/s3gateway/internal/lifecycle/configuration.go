// Package lifecycle parses the lifecycle configuration of an S3 bucket, and computes when its rules expire
// an object. It deletes nothing itself.
package lifecycle

import (
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"
)

// S3's limits.
const (
	maxRuleCount         = 1000
	maxIDLength          = 255
	maxNewerVersionCount = 100
)

// Each error of Parse wraps one of these.
var (
	ErrMalformed       = errors.New("the lifecycle configuration is malformed")
	ErrInvalidArgument = errors.New("the lifecycle configuration is invalid")
	ErrTransition      = errors.New("a rule cannot have a transition, because STANDARD is the only storage class")
)

// Configuration is the XML document of a bucket. The bucket's record stores its JSON, so a field cannot be renamed.
type Configuration struct {
	XMLName xml.Name `xml:"LifecycleConfiguration" json:"-"`
	Rules   []Rule   `xml:"Rule"`
}

// Rule applies its actions to the objects that its Prefix or Filter selects.
type Rule struct {
	ID     string
	Prefix *string `json:",omitempty"`
	Filter *Filter `json:",omitempty"`
	Status string

	Expiration                     *Expiration           `json:",omitempty"`
	NoncurrentVersionExpiration    *NoncurrentExpiration `json:",omitempty"`
	AbortIncompleteMultipartUpload *UploadExpiration     `json:",omitempty"`
}

// Filter selects the objects that meet all its conditions, and those of And.
type Filter struct {
	Prefix                *string `json:",omitempty"`
	Tags                  []Tag   `json:",omitempty" xml:"Tag"`
	ObjectSizeGreaterThan *uint64 `json:",omitempty"`
	ObjectSizeLessThan    *uint64 `json:",omitempty"`
	And                   *Filter `json:",omitempty"`
}

// Tag is a tag that an object must have.
type Tag struct{ Key, Value string }

// Expiration is the action on current versions. It has exactly one field.
type Expiration struct {
	Date                      *time.Time `json:",omitempty"`
	Days                      *int32     `json:",omitempty"`
	ExpiredObjectDeleteMarker *bool      `json:",omitempty"`
}

// NoncurrentExpiration removes the versions that have been noncurrent for NoncurrentDays, except the
// NewerNoncurrentVersions newest noncurrent ones of each key.
type NoncurrentExpiration struct {
	NoncurrentDays          int32
	NewerNoncurrentVersions *int32 `json:",omitempty"`
}

// UploadExpiration aborts unfinished multipart uploads.
type UploadExpiration struct{ DaysAfterInitiation int32 }

// Parse validates document, and gives each rule without an ID a random one.
func Parse(document []byte) (*Configuration, error) {
	if err := validateElements(document); err != nil {
		return nil, err
	}
	configuration := &Configuration{}
	if err := xml.Unmarshal(document, configuration); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if count := len(configuration.Rules); count == 0 || count > maxRuleCount {
		return nil, fmt.Errorf("%w: it has %d rules, expected 1 to %d", ErrMalformed, count, maxRuleCount)
	}
	usedIDs := map[string]bool{}
	for index := range configuration.Rules {
		rule := &configuration.Rules[index]
		if rule.ID == "" {
			rule.ID = rand.Text()[:12]
		}
		if usedIDs[rule.ID] {
			return nil, fmt.Errorf("%w: two rules have the ID %q", ErrInvalidArgument, rule.ID)
		}
		usedIDs[rule.ID] = true
		if err := rule.validate(); err != nil {
			return nil, fmt.Errorf("rule %d: %w", index+1, err)
		}
	}
	return configuration, nil
}

func (r *Rule) validate() error {
	switch {
	case utf8.RuneCountInString(r.ID) > maxIDLength:
		return fmt.Errorf("%w: ID has more than %d characters", ErrInvalidArgument, maxIDLength)
	case r.Status != "Enabled" && r.Status != "Disabled":
		return fmt.Errorf("%w: Status is %q, expected Enabled or Disabled", ErrMalformed, r.Status)
	case (r.Prefix == nil) == (r.Filter == nil):
		return fmt.Errorf("%w: a rule needs either Filter or Prefix", ErrMalformed)
	case r.Expiration == nil && r.NoncurrentVersionExpiration == nil && r.AbortIncompleteMultipartUpload == nil:
		return fmt.Errorf("%w: a rule needs an action", ErrInvalidArgument)
	}
	selector, err := r.computeSelector()
	if err != nil {
		return err
	}
	// Neither an upload nor a delete marker has tags or a size.
	if !selector.isPrefixOnly() && (r.AbortIncompleteMultipartUpload != nil || r.Expiration != nil && r.Expiration.ExpiredObjectDeleteMarker != nil) {
		return fmt.Errorf("%w: AbortIncompleteMultipartUpload and ExpiredObjectDeleteMarker permit only a prefix as their filter", ErrInvalidArgument)
	}
	if action := r.AbortIncompleteMultipartUpload; action != nil && action.DaysAfterInitiation < 1 {
		return newNotPositiveError("DaysAfterInitiation", action.DaysAfterInitiation)
	}
	if err := r.NoncurrentVersionExpiration.validate(); err != nil {
		return err
	}
	return r.Expiration.validate()
}

func (e *Expiration) validate() error {
	switch {
	case e == nil:
		return nil
	case *e != (Expiration{Date: e.Date}) && *e != (Expiration{Days: e.Days}) && *e != (Expiration{ExpiredObjectDeleteMarker: e.ExpiredObjectDeleteMarker}),
		*e == Expiration{}:
		return fmt.Errorf("%w: Expiration needs exactly one of Date, Days and ExpiredObjectDeleteMarker", ErrMalformed)
	case e.Days != nil && *e.Days < 1:
		return newNotPositiveError("Days", *e.Days)
	case e.Date != nil && !e.Date.Equal(e.Date.Truncate(Day)):
		return fmt.Errorf("%w: Date is %s, expected midnight UTC", ErrInvalidArgument, e.Date.Format(time.RFC3339))
	}
	return nil
}

func (e *NoncurrentExpiration) validate() error {
	switch {
	case e == nil:
		return nil
	case e.NoncurrentDays < 1:
		return newNotPositiveError("NoncurrentDays", e.NoncurrentDays)
	case e.NewerNoncurrentVersions != nil && (*e.NewerNoncurrentVersions < 1 || *e.NewerNoncurrentVersions > maxNewerVersionCount):
		return fmt.Errorf("%w: NewerNoncurrentVersions is %d, expected 1 to %d", ErrInvalidArgument, *e.NewerNoncurrentVersions, maxNewerVersionCount)
	}
	return nil
}

func newNotPositiveError(element string, value int32) error {
	return fmt.Errorf("%w: %s is %d, expected a positive integer", ErrInvalidArgument, element, value)
}
