package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// parseBoundary returns the storage key of a boundary as "zephyr ranges" shows it, quoted or not.
// No bucket starts with a quote, so the two forms cannot be confused.
func parseBoundary(text string) ([]byte, error) {
	if !strings.HasPrefix(text, `"`) {
		return keys.ParseBoundary(text)
	}
	unquoted, err := strconv.Unquote(text)
	if err != nil {
		return nil, fmt.Errorf("the boundary %s starts with a quote, expected a Go string literal", text)
	}
	return keys.ParseBoundary(unquoted)
}

// readBoundaries reads one boundary per line. It ignores a byte order mark, blank lines and white
// space around a line, so a key that ends with white space must be quoted.
func readBoundaries(input io.Reader) (boundaries [][]byte, err error) {
	lines := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		text := strings.TrimSpace(lines.Text())
		if text == "" {
			continue
		}
		boundary, err := parseBoundary(text)
		if strings.Contains(text, "\r") {
			err = errors.New("a carriage return is inside the line; end lines with LF or CRLF, or quote the boundary")
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		boundaries = append(boundaries, boundary)
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber, err)
	}
	return boundaries, nil
}
