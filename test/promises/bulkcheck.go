package promises

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// This file has the input of a bulk command, and compares its result with that input and with the clients' writes.

const (
	bulkKeyCount = 240
	// The names of versions start with one of these.
	inputPrefix, clientPrefix = "input-", "client"
)

func getBulkKey(index int) string { return fmt.Sprintf("%04d", index) }

// listInputVersions returns the names of the versions of a key, oldest first. A name is the location of an
// object, and with a history also its source_version. Every third version is a delete marker.
func listInputVersions(keyIndex int, hasHistories bool) (names []string) {
	for index := 0; index == 0 || hasHistories && index <= keyIndex%4; index++ {
		names = append(names, fmt.Sprint(inputPrefix, keyIndex+index))
	}
	return names
}

// formatBulkInput returns the input of "zephyr import", or with hasHistories that of "zephyr versions import".
func formatBulkInput(bucket string, hasHistories bool) (_ []byte, err error) {
	var input bytes.Buffer
	for keyIndex := range bulkKeyCount {
		for index, name := range slices.Backward(listInputVersions(keyIndex, hasHistories)) {
			line := map[string]any{"bucket": bucket, "key": getBulkKey(keyIndex), "location": []byte(name)}
			if hasHistories {
				if line["source_version"], line["modified_at"] = name, "2001-01-01T00:00:00Z"; (keyIndex+index)%3 == 0 {
					line["is_delete_marker"], line["location"] = true, nil
				}
			}
			err = errors.Join(err, json.NewEncoder(&input).Encode(line))
		}
	}
	return input.Bytes(), err
}

// formatUnprovenInput returns a file of unproven writes with the objects of formatBulkInput.
func formatUnprovenInput(bucket string) (_ []byte, err error) {
	var input bytes.Buffer
	for keyIndex := range bulkKeyCount {
		write := map[string]any{"operation": "put", "location": []byte(listInputVersions(keyIndex, false)[0])}
		err = errors.Join(err, json.NewEncoder(&input).Encode(map[string]any{"bucket": bucket, "key": getBulkKey(keyIndex), "writes": []any{write}}))
	}
	return input.Bytes(), err
}

// getVersionName names the delete marker of a client like its object.
func getVersionName(o *zephyrv1.Object) string {
	if o.SourceVersion != "" {
		return o.SourceVersion
	} else if o.IsDeleteMarker {
		return clientPrefix
	}
	return string(o.Location)
}

// bulkWrite is the one acknowledged write of a client on a key. If both fields are unset, it is a delete without versioning.
type bulkWrite struct {
	addsVersion bool
	// removedName is the version of a DeleteVersion.
	removedName string
}

// bulkOutcome is what one repetition of a command has reported, and the bucket after it.
type bulkOutcome struct {
	bucket       string
	hasHistories bool
	isSuccess    bool
	output       string
	writes       map[string]bulkWrite
	// versions has the names of each key's versions, oldest first.
	versions map[string][]string
}

// checkKey returns how a key breaks a promise, or "".
func (o bulkOutcome) checkKey(keyIndex int) string {
	key := getBulkKey(keyIndex)
	write, isWritten := o.writes[key]
	isNamed := strings.Contains(o.output, fmt.Sprintf("skipped: %q", o.bucket+"/"+key))
	expected := slices.DeleteFunc(listInputVersions(keyIndex, o.hasHistories), func(name string) bool {
		return name == write.removedName || isWritten && !o.hasHistories
	})
	loaded := o.versions[key]
	for len(loaded) > 0 && loaded[len(loaded)-1] == clientPrefix { // A repeated request may add a second version.
		loaded = loaded[:len(loaded)-1]
	}
	switch {
	case write.addsVersion != (len(loaded) < len(o.versions[key])):
		return "the latest version is not that of the last writer"
	case len(loaded) > len(expected) || !slices.Equal(loaded, expected[:len(loaded)]):
		return "the versions are not the oldest of the input, without the deleted ones"
	case len(loaded) < len(expected) && !isNamed:
		return "it lacks versions, and the command has not named it"
	case isNamed && (!isWritten || o.isSuccess):
		return "the command has named it, although no client has written it or the exit code is 0"
	}
	return ""
}

func (o bulkOutcome) check() (findings []finding) {
	for keyIndex := range bulkKeyCount {
		if violation, key := o.checkKey(keyIndex), getBulkKey(keyIndex); violation != "" {
			summary := fmt.Sprintf("%s/%s has %q after the client's write %+v: %s", o.bucket, key, o.versions[key], o.writes[key], violation)
			findings = append(findings, finding{promise: promiseImport, summary: summary, details: o.output})
		}
	}
	return findings
}
