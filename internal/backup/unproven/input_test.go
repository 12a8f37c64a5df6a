package unproven

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestNullIsRefusedAnywhereInALine(t *testing.T) {
	for fields, pointer := range map[string]string{
		`"backup_version":null,"writes":[{"operation":"put"}]`:      "/backup_version",
		`"writes":[{"operation":"put","if_version":null}]`:          "/writes/0/if_version",
		`"writes":[{"operation":"put","location":null}]`:            "/writes/0/location",
		`"writes":[{"operation":"put","user_metadata":{"n":null}}]`: "/writes/0/user_metadata/n",
	} {
		err := VisitLines(strings.NewReader(`{"bucket":"b","key":"null",`+fields+`}`), func(*Line) error { return nil })
		require.ErrorContains(t, err, `line 1: "`+pointer+`" is null`)
	}
}

func TestLinesMayBeUTF16(t *testing.T) {
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`{"bucket":"b","key":"é","writes":[]}` + "\r\n")
	require.NoError(t, err)
	var visitedKeys []string
	require.NoError(t, VisitLines(strings.NewReader(text), func(line *Line) error {
		visitedKeys = append(visitedKeys, line.Key)
		return nil
	}))
	require.Equal(t, []string{"é"}, visitedKeys)
}
