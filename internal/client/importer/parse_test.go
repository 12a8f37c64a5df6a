package importer

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/encoding/protojson"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

// A line without modified_at is also a PutRequest, so protojson is the oracle.
func FuzzLineMeansWhatItDoesToTheAPI(f *testing.F) {
	for _, fields := range []string{
		``, `,"size":7`, `,"size":"18446744073709551615"`, `,"size":1e3`, `,"size":12.0`, `,"size":null,"checksum":null,"user_metadata":null`,
		`,"checksum":"+/8=","location":"-_8"`, `,"userMetadata":{"b":"\u00e9\n\ud83d\ude00","a":"","":"\""}`,
	} {
		f.Add(`{"bucket":"b","key":"a\/é"` + fields + `}`)
	}
	parser := newLineParser()
	f.Fuzz(func(t *testing.T, line string) {
		put := &zephyrv1.PutRequest{}
		if line = strings.TrimSpace(line); protojson.Unmarshal([]byte(line), put) != nil || keys.ValidatePut(put) != nil {
			_, _ = parser.parseLine([]byte(line)) // It must not panic, or affect the next line.
			return
		}
		parsed, err := parser.parseLine([]byte(line))
		if err != nil {
			// Only a put has the field, or protojson has dropped bits that the API refuses to drop.
			require.Regexp(t, "unknown field|expected base64", err.Error())
			return
		}
		require.Equal(t, keys.Encode(put.Bucket, put.Key), parsed.key)
		require.Equal(t, string(keys.AppendBody(nil, put)), string(parsed.body))
	})
}

func TestBadLineNamesItsCause(t *testing.T) {
	const start = `{"bucket":"b","key":"k",`
	for line, expected := range map[string]string{
		`bucket,key`:                 "the line is not a JSON object",
		`[{"bucket":"b","key":"k"}]`: `the line starts with "["`,
		`{`:                          "expected one whole object per line",
		`{"bucket":"b","key":"k"},`:  `"," follows the object`,
		`{"bucket":"b","key":5}`:     "key is 5, expected a string",
		`{"bucket":"b","key":"caf` + "\xe9" + `"}`:      "invalid UTF-8",
		`{"bucket":"b","key":"\ud800"}`:                 "invalid surrogate pair",
		start + `"key":"k"}`:                            "duplicate object member name",
		start + `"size":"1p4"}`:                         `size is "1p4"`,
		start + `"size":"1,024"}`:                       `size is "1,024"`,
		start + `"size":"1 024"}`:                       `size is "1 024"`,
		start + `"modified_at":null,"modifiedAt":null}`: "both modified_at and modifiedAt",
		start + `"userMetadata":{},"user_metadata":{}}`: "both user_metadata and userMetadata",
		start + `"size":-1}`:                            "size is -1",
		start + `"size":1.5}`:                           "size is 1.5",
		start + `"size":1e999999999}`:                   "size is 1e999999999",
		start + `"size":"18446744073709551616"}`:        "expected an integer from 0",
		start + `"location":"disk7/0042"}`:              `location is "disk7/0042", expected base64`,
		start + `"checksum":"abcd="}`:                   `checksum is "abcd=", expected base64`,
		start + `"checksum":"a b"}`:                     `checksum is "a b", expected base64`,
		start + `"user_metadata":{"n":null}}`:           `"n" in user_metadata is null`,
		start + `"modified_at":"2024-05-06 07:08:09"}`:  "expected an RFC 3339 time",
		start + `"modified_at":1715000000}`:             "modified_at is 1715000000, expected a string",
	} {
		_, err := newLineParser().parseLine([]byte(line))
		require.ErrorContains(t, err, expected, line)
	}
}

func TestTimeMayHaveAnyOffset(t *testing.T) {
	expected := time.Date(2024, 5, 6, 7, 8, 9, 5e8, time.UTC).UnixNano()
	for _, text := range []string{"2024-05-06T07:08:09.5Z", "2024-05-06 09:08:09.500+02:00", "2024-05-06T05:38:09.5-0130", "2024-05-06 08:08:09.5+01"} {
		parsed, err := newLineParser().parseLine(fmt.Appendf(nil, `{"bucket":"b","key":"k","modified_at":%q}`, text))
		require.NoError(t, err)
		require.Equal(t, expected, parsed.modifiedAt, text)
	}
}

func parseTexts(t *testing.T, texts ...string) (*sortedRuns, []Input, int64, error) {
	sorted := &sortedRuns{directory: t.TempDir(), mergeWidth: defaultMergeWidth}
	t.Cleanup(sorted.close)
	var inputs []Input
	for index, text := range texts {
		inputs = append(inputs, Input{Name: fmt.Sprint("input ", index), Reader: strings.NewReader(text)})
	}
	var count atomic.Int64
	err := parseInputs(t.Context(), inputs, sorted, &count)
	return sorted, inputs, count.Load(), err
}

func TestFirstBadLineIsNamedAcrossBlocks(t *testing.T) {
	const goodLineCount = 50_000
	good := strings.Repeat(`{"bucket":"b","key":"k"}`+"\r\n", goodLineCount)
	_, _, _, err := parseTexts(t, good, good+"\n"+strings.Repeat("bad\n", 1<<20))
	require.ErrorContains(t, err, fmt.Sprintf("input 1, line %d: ", goodLineCount+2))
}

func TestByteOrderMarksAndBlankLinesAreSkipped(t *testing.T) {
	const line = "\ufeff" + `{"bucket":"b","key":"é"}`
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(line)
	require.NoError(t, err)
	_, _, count, err := parseTexts(t, line+"\n \n"+line, "", wide)
	require.NoError(t, err)
	require.EqualValues(t, 3, count)
}

func TestInvalidUTF16IsRefusedWithItsLine(t *testing.T) {
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		encodeLine := func(key ...uint16) string {
			units := slices.Concat(utf16.Encode([]rune("\ufeff"+`{"bucket":"b","key":"`)), key, []uint16{'"', '}', '\n'})
			line, err := binary.Append(nil, order, units)
			require.NoError(t, err)
			return string(line)
		}
		valid := strings.Repeat(encodeLine(0xfffd, 0xd83d, 0xde00, 'a'), 5000)
		sorted, _, _, err := parseTexts(t, valid)
		require.NoError(t, err)
		require.Equal(t, keys.Encode("b", "\ufffd\U0001f600a"), sorted.divide(1, 1)[0].Start)
		for _, invalid := range []string{encodeLine(0xd83d, 'a'), encodeLine(0xde00), "x"} {
			_, _, _, err = parseTexts(t, valid+invalid)
			require.ErrorContains(t, err, "line 5001: ")
		}
	}
}
