package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// printJSON writes value as indented JSON. A protobuf message is encoded as in the HTTP API, but
// with the field names of its schema and with zero values included.
func printJSON(writer io.Writer, value any) error {
	if message, isMessage := value.(proto.Message); isMessage {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(encoded)
	}
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// table aligns columns.
type table struct{ *tabwriter.Writer }

func newTable(writer io.Writer) table { return table{tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)} }

// addRow formats each cell with %v, and quotes it if necessary.
func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = quoteIfUnsafe(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// quoteIfUnsafe returns text as it is, or as a Go string literal if it could control a terminal
// or be mistaken for another text. Keys and metadata come from untrusted customers.
func quoteIfUnsafe(text string) string {
	isUnsafe := !utf8.ValidString(text) || strings.HasPrefix(text, `"`) || strings.TrimSpace(text) != text ||
		strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) })
	if isUnsafe {
		return strconv.Quote(text)
	}
	return text
}

// escapeMessage replaces the unprintable characters of message, except line breaks.
func escapeMessage(message string) string {
	var escaped strings.Builder
	for _, r := range message {
		if strconv.IsPrint(r) || r == '\n' || r == '\t' {
			escaped.WriteRune(r)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return escaped.String()
}

func formatByteCount(byteCount uint64) string {
	if byteCount < 1024 {
		return fmt.Sprintf("%d B", byteCount)
	}
	value, units := float64(byteCount)/1024, "KMGTPE"
	for value >= 1024 {
		value, units = value/1024, units[1:]
	}
	return fmt.Sprintf("%.1f %ciB", value, units[0])
}
