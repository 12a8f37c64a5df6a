// Package settings is the table of the cluster-wide settings that take effect without a restart.
//
// The root controller commits a [wire.Settings]. Each cell polls the root and persists a copy, and each node
// receives it with the response to its next heartbeat, so a change reaches every node in about a second.
// A store persists it too, so that it never acts on its flags after a restart.
package settings

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
)

// The commands that change the settings, as errors name them.
const (
	SettingsCommand = `"zephyr settings"`
	LimitCommand    = `"zephyr limit"`
)

// maxValueBytes is far above the length of any sensible value.
const maxValueBytes = 64

// Definition is one row of the table.
type Definition struct {
	Name, DefaultText, Description string
	check                          func(text string) error
}

// Setting is a Definition together with the type of its value.
type Setting[Value any] struct {
	*Definition
	// Default is the parsed DefaultText, or the zero value if that is empty.
	Default Value
	parse   func(text string) (Value, error)
}

// All lists the settings in the order of their definition.
var All []*Definition

func define[Value any](name, defaultText string, parse func(string) (Value, error), description string) Setting[Value] {
	setting := Setting[Value]{parse: parse, Definition: &Definition{Name: name, DefaultText: defaultText, Description: description}}
	setting.check = func(text string) error {
		_, err := parse(text)
		return err
	}
	setting.Default, _ = parse(defaultText)
	All = append(All, setting.Definition)
	return setting
}

// Get returns the value in current, which may be nil. It returns fallback if the setting is not set there.
func (s Setting[Value]) Get(current *wire.Settings, fallback Value) Value {
	if text := s.GetText(current); text != "" {
		if value, err := s.parse(text); err == nil {
			return value
		}
	}
	return fallback
}

// GetText returns the value in current as the operator gave it, or "".
func (d *Definition) GetText(current *wire.Settings) string {
	if index, isSet := findValue(current, d.Name); isSet {
		return current.Values[index].Value
	}
	return ""
}

// Describe returns the setting with its value in current.
func (d *Definition) Describe(current *wire.Settings) *zephyrv1.Setting {
	return &zephyrv1.Setting{Name: d.Name, Value: d.GetText(current), DefaultValue: d.DefaultText, Description: d.Description}
}

func findValue(current *wire.Settings, name string) (index int, isSet bool) {
	return slices.BinarySearchFunc(current.GetValues(), name, func(value *wire.SettingValue, name string) int {
		return strings.Compare(value.Name, name)
	})
}

// Validate returns the setting that change names, or an error that names what is wrong with change.
func Validate(change *zephyrv1.ChangeSettingRequest) (*Definition, error) {
	var names []string
	for _, d := range All {
		names = append(names, d.Name)
	}
	index := slices.Index(names, change.GetName())
	switch {
	case index < 0:
		return nil, fmt.Errorf("the setting is %.64q, expected one of %s", change.GetName(), strings.Join(names, ", "))
	case len(change.GetValue()) > maxValueBytes:
		return nil, fmt.Errorf("the value of %s has %d bytes, and the limit is %d", change.Name, len(*change.Value), maxValueBytes)
	case change.Value != nil:
		if err := All[index].check(*change.Value); err != nil {
			return nil, fmt.Errorf("%s is %q, %w", change.Name, *change.Value, err)
		}
	}
	return All[index], nil
}

// Apply returns the next revision of current, which may be nil, with a valid change.
func Apply(current *wire.Settings, change *zephyrv1.ChangeSettingRequest) *wire.Settings {
	next := newRevision(current)
	index, isSet := findValue(next, change.Name)
	if isSet {
		next.Values = slices.Delete(next.Values, index, index+1)
	}
	if change.Value != nil {
		next.Values = slices.Insert(next.Values, index, &wire.SettingValue{Name: change.Name, Value: *change.Value})
	}
	return next
}

func newRevision(current *wire.Settings) *wire.Settings {
	next := cmp.Or(current.CloneVT(), &wire.Settings{})
	next.Revision++
	return next
}

// GetIfNewer returns current if its revision is above knownRevision, and otherwise nil.
func GetIfNewer(current *wire.Settings, knownRevision uint64) *wire.Settings {
	if current.GetRevision() > knownRevision {
		return current
	}
	return nil
}
