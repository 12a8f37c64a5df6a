package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestBoundaryFilesAsEditorsSaveThem(t *testing.T) {
	const plain = "clips/\nclips/été 1\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	require.NoError(t, err)
	for _, input := range []string{
		plain, utf16, "\ufeff" + plain, plain + "\n \n", "\nclips/ \t\r\n\r\n  clips/été 1", "\"clips/\" \n\"clips/été 1\"\n",
	} {
		boundaries, err := readBoundaries(strings.NewReader(input))
		require.NoError(t, err, "%q", input)
		require.Equal(t, [][]byte{keys.Encode("clips", ""), keys.Encode("clips", "été 1")}, boundaries, "%q", input)
	}
}

func TestBadBoundaryNamesItsLine(t *testing.T) {
	for line, expected := range map[string]string{
		"clips/b\rclips/c":         "carriage return",
		"clips":                    "expected BUCKET/KEY",
		`"clips/b`:                 "Go string literal",
		"clips/\xe9":               "not valid UTF-8",
		strings.Repeat("a", 1<<17): "too long",
	} {
		_, err := readBoundaries(strings.NewReader("clips/a\n\n" + line + "\n"))
		require.ErrorContains(t, err, "line 3: ")
		require.ErrorContains(t, err, expected)
	}
}

func TestShownBoundariesParse(t *testing.T) {
	for _, key := range []string{"", "a ", `a\n`, "a\n", `"a"`} {
		expected := keys.Encode("clips", key)
		boundaries, err := readBoundaries(strings.NewReader(quoteIfUnsafe(keys.FormatBoundary(expected))))
		require.NoError(t, err)
		require.Equal(t, [][]byte{expected}, boundaries)
	}
}
