// Package bytesize parses the sizes in flags and settings.
package bytesize

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"unicode"
)

var units = map[string]float64{
	"": 1, "b": 1,
	"k": 1 << 10, "m": 1 << 20, "g": 1 << 30, "t": 1 << 40,
	"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
	"kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
}

// Parse returns the number of bytes in text such as 4096, 512MiB or 1.5GB.
func Parse(text string) (int64, error) {
	digits := strings.TrimRightFunc(text, unicode.IsLetter)
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	unit, isKnown := units[strings.ToLower(text[len(digits):])]
	if err != nil || !isKnown || !(number >= 0 && number*unit < math.MaxInt64) {
		return 0, errors.New("expected a size such as 4096, 512MiB or 1.5GB")
	}
	return int64(number * unit), nil
}
