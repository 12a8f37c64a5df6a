package gateway

import (
	"bytes"
	"encoding/xml"
	"slices"
	"strings"

	"github.com/valyala/fasthttp"
)

// repeatableElements may occur several times within one parent.
var repeatableElements = []string{"Object", "Part", "Tag"}

// documentSchema is the syntax of an XML body.
type documentSchema struct {
	// root is required only of a document without further elements. Otherwise those show what it means.
	root string
	// paths are the permitted elements below the root, such as PARENT/CHILD, in the syntax of operation. An
	// element that has only children has the empty value.
	paths []string
}

var (
	versioningSchema = documentSchema{"VersioningConfiguration", []string{"Status", "MfaDelete=Disabled"}}
	taggingSchema    = documentSchema{"Tagging", []string{"TagSet=", "TagSet/Tag=", "TagSet/Tag/Key", "TagSet/Tag/Value"}}
	lockSchema       = documentSchema{"ObjectLockConfiguration", []string{
		"ObjectLockEnabled", "Rule=", "Rule/DefaultRetention=", "Rule/DefaultRetention/Mode", "Rule/DefaultRetention/Days", "Rule/DefaultRetention/Years",
	}}
	retentionSchema = documentSchema{"Retention", []string{"Mode", "RetainUntilDate"}}
	legalHoldSchema = documentSchema{"LegalHold", []string{"Status"}}
	bucketSchema    = documentSchema{"CreateBucketConfiguration", []string{"LocationConstraint", "Tags=", "Tags/Tag=", "Tags/Tag/Key", "Tags/Tag/Value"}}
	deletionSchema  = documentSchema{"Delete", []string{
		"Quiet", "Object=", "Object/Key", "Object/VersionId", "Object/ETag", "Object/LastModifiedTime", "Object/Size",
	}}
	// Some clients repeat the size and the time that ListParts has returned.
	completionSchema = documentSchema{"CompleteMultipartUpload", append(listChecksumPaths("Part/"),
		"Part=", "Part/PartNumber", "Part/ETag", "Part/Size", "Part/LastModified")}
)

func listChecksumPaths(prefix string) (paths []string) {
	for _, algorithm := range defaultAlgorithm.Values() {
		paths = append(paths, prefix+"Checksum"+string(algorithm))
	}
	return paths
}

// openElement is an element whose end has not been read.
type openElement struct {
	name string
	// childPrefix is the path of a child without its name.
	childPrefix string
	text        []byte
	childNames  []string
}

// validateElements refuses all in an XML body that xml.Unmarshal would ignore. It follows the reading of the body.
func (o *operation) validateElements(request *fasthttp.RequestCtx) error {
	const maxDepth = 8 // It is above that of every schema.
	if o.schema == nil {
		return nil
	}
	stack := []openElement{{}} // The first entry is the document.
	for decoder := xml.NewDecoder(bytes.NewReader(request.Request.Body())); ; {
		token, _ := decoder.Token() // The operation reports a syntax error.
		current := &stack[len(stack)-1]
		switch token := token.(type) {
		case nil:
			return nil
		case xml.CharData:
			current.text = append(current.text, token...)
		case xml.StartElement:
			child, isRoot := openElement{name: token.Name.Local}, len(stack) == 1
			if !slices.Contains(current.childNames, child.name) {
				current.childNames = append(current.childNames, child.name)
			} else if !slices.Contains(repeatableElements, child.name) {
				return newNotImplementedError("%s does not support a repetition of the element %q", o.name, child.name)
			}
			if isRoot && len(current.childNames) > 1 || len(stack) > maxDepth {
				return newNotImplementedError("%s does not support the element %q at this position", o.name, child.name)
			}
			if !isRoot {
				child.childPrefix = current.childPrefix + child.name + "/"
			}
			stack = append(stack, child)
		case xml.EndElement:
			stack = stack[:len(stack)-1]
			path, text := stack[len(stack)-1].childPrefix+current.name, strings.TrimSpace(string(current.text))
			isPermitted := matchesAny(path, text, o.schema.paths)
			if len(stack) == 1 {
				isPermitted = text == "" && (current.name == o.schema.root || len(current.childNames) > 0)
			}
			if !isPermitted {
				return newNotImplementedError("%s does not support the element %q with this value", o.name, path)
			}
		}
	}
}
