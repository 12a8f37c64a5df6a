package statuspage

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

// Text that needs escapes is shown as a Go string literal, which the lookup accepts too. No bucket
// starts with a quote, so the two forms cannot be confused.

func formatBoundary(storageKey []byte) string {
	text := keys.Format(storageKey)
	if strings.Contains(text, `\`) || strings.HasSuffix(text, " ") {
		return `"` + text + `"`
	}
	return text
}

func formatName(name string) string {
	if quoted := strconv.Quote(name); strings.Contains(quoted, `\`) {
		return quoted
	}
	return name
}

func parseName(text string) (string, error) {
	if !strings.HasPrefix(text, `"`) {
		return text, nil
	}
	name, err := strconv.Unquote(text)
	if err != nil {
		return "", fmt.Errorf("the name %s starts with a quote, expected a Go string literal", text)
	}
	return name, nil
}
