package strictbase64

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var encodings = []*base64.Encoding{base64.StdEncoding, base64.URLEncoding, base64.RawStdEncoding, base64.RawURLEncoding}

func FuzzEveryEncodingIsAccepted(f *testing.F) {
	for _, value := range []string{"", "a", "ab", "abc", "\xfb\xff"} {
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, encoding := range encodings {
			decoded, err := AppendDecode([]byte("prefix"), []byte(encoding.EncodeToString(value)+"\r\n"), "location")
			require.NoError(t, err)
			require.Equal(t, "prefix"+string(value), string(decoded))
		}
	})
}

func FuzzOnlyEncodingsAreAccepted(f *testing.F) {
	for _, text := range []string{"disk7/0042", "0123456789abcdef0123456789abcdef-2", "YR==", "YQ=", "YQ===", "abcd=", "=", "a+b_", "YQ"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		decoded, err := AppendDecode(nil, []byte(text), "location")
		if err != nil {
			require.ErrorContains(t, err, "location is ")
			return
		}
		var encoded []string
		for _, encoding := range encodings {
			encoded = append(encoded, encoding.EncodeToString(decoded))
		}
		require.Contains(t, encoded, strings.NewReplacer("\r", "", "\n", "").Replace(text))
	})
}
