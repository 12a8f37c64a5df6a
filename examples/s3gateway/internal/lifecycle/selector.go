package lifecycle

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"strings"
)

const maxPrefixBytes = 1024

// Selector is the conjunction of a rule's conditions. Both sizes are inclusive.
type Selector struct {
	Prefix           string
	Tags             map[string]string
	MinSize, MaxSize uint64
}

// GetEnabledRules yields each enabled rule with its selector. c may be nil.
func (c *Configuration) GetEnabledRules() iter.Seq2[*Rule, Selector] {
	return func(yield func(*Rule, Selector) bool) {
		for index := 0; c != nil && index < len(c.Rules); index++ {
			rule := &c.Rules[index]
			if selector, err := rule.computeSelector(); err == nil && rule.Status == "Enabled" && !yield(rule, selector) {
				return
			}
		}
	}
}

// computeSelector fails if no object can meet the conditions.
func (r *Rule) computeSelector() (Selector, error) {
	selector := Selector{MaxSize: math.MaxUint64}
	for filter := (&Filter{Prefix: r.Prefix, And: r.Filter}); filter != nil; filter = filter.And {
		if err := selector.addFilter(filter); err != nil {
			return selector, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
		}
	}
	return selector, nil
}

func (s *Selector) addFilter(filter *Filter) error {
	switch prefix := filter.Prefix; {
	case prefix == nil || strings.HasPrefix(s.Prefix, *prefix):
	case len(*prefix) > maxPrefixBytes:
		return fmt.Errorf("a prefix has %d bytes, the limit is %d", len(*prefix), maxPrefixBytes)
	case strings.HasPrefix(*prefix, s.Prefix):
		s.Prefix = *prefix
	default:
		return fmt.Errorf("no key has both prefixes %q and %q", s.Prefix, *prefix)
	}
	for _, tag := range filter.Tags {
		if _, isRepeated := s.Tags[tag.Key]; isRepeated || tag.Key == "" {
			return fmt.Errorf("the tag key %q is empty or repeated", tag.Key)
		}
		if s.Tags == nil {
			s.Tags = map[string]string{}
		}
		s.Tags[tag.Key] = tag.Value
	}
	greaterThan, lessThan := filter.ObjectSizeGreaterThan, filter.ObjectSizeLessThan
	if greaterThan != nil {
		s.MinSize = max(s.MinSize, *greaterThan+1)
	}
	if lessThan != nil {
		s.MaxSize = min(s.MaxSize, *lessThan-1)
	}
	if s.MinSize > s.MaxSize || greaterThan != nil && *greaterThan == math.MaxUint64 || lessThan != nil && *lessThan == 0 {
		return errors.New("no size is between ObjectSizeGreaterThan and ObjectSizeLessThan")
	}
	return nil
}

func (s Selector) isPrefixOnly() bool {
	return len(s.Tags) == 0 && s.MinSize == 0 && s.MaxSize == math.MaxUint64
}

// Matches reports whether s selects an object.
func (s Selector) Matches(key string, size uint64, tags map[string]string) bool {
	for name, expectedValue := range s.Tags {
		if value, hasTag := tags[name]; !hasTag || value != expectedValue {
			return false
		}
	}
	return strings.HasPrefix(key, s.Prefix) && size >= s.MinSize && size <= s.MaxSize
}
