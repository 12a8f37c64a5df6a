package lifecycle

import (
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
)

// childNames has the permitted children of each element. The suffix * permits repetitions.
var childNames = map[string][]string{
	"LifecycleConfiguration": {"Rule*"},
	"Rule": {
		"ID", "Prefix", "Filter", "Status", "Expiration", "NoncurrentVersionExpiration", "AbortIncompleteMultipartUpload",
	},
	"Filter":                         {"Prefix", "Tag", "ObjectSizeGreaterThan", "ObjectSizeLessThan", "And"},
	"And":                            {"Prefix", "Tag*", "ObjectSizeGreaterThan", "ObjectSizeLessThan"},
	"Tag":                            {"Key", "Value"},
	"Expiration":                     {"Date", "Days", "ExpiredObjectDeleteMarker"},
	"NoncurrentVersionExpiration":    {"NoncurrentDays", "NewerNoncurrentVersions"},
	"AbortIncompleteMultipartUpload": {"DaysAfterInitiation"},
}

// element is any XML element.
type element struct {
	XMLName  xml.Name
	Text     string    `xml:",chardata"`
	Children []element `xml:",any"`
}

// validateElements refuses all that xml.Unmarshal would ignore. A filter that is misspelled would otherwise
// select every object of the bucket.
func validateElements(document []byte) error {
	var root element
	if err := xml.Unmarshal(document, &root); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return root.validate()
}

func (e element) validate() error {
	permittedNames, usedNames := childNames[e.XMLName.Local], map[string]bool{}
	if permittedNames != nil && strings.TrimSpace(e.Text) != "" {
		return fmt.Errorf("%w: %s has text, expected only elements", ErrMalformed, e.XMLName.Local)
	}
	for _, child := range e.Children {
		switch name := child.XMLName.Local; {
		case strings.HasSuffix(name, "Transition"):
			return ErrTransition
		case !slices.Contains(permittedNames, name+"*") && (!slices.Contains(permittedNames, name) || usedNames[name]):
			return fmt.Errorf("%w: %s has the unknown or repeated element %q", ErrMalformed, e.XMLName.Local, name)
		}
		usedNames[child.XMLName.Local] = true
		if err := child.validate(); err != nil {
			return err
		}
	}
	return nil
}
