package keys_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

func TestBoundaryTextRoundTrips(t *testing.T) {
	for text, storageKey := range map[string][]byte{
		"(start)":          []byte(keys.UserStart),
		"(after clips)":    keys.GetPrefixEnd(keys.Encode("clips", "")),
		"clips/":           keys.Encode("clips", ""),
		"clips/a/b":        keys.Encode("clips", "a/b"),
		"clips/a\\b\"\x01": keys.Encode("clips", "a\\b\"\x01"),
	} {
		require.Equal(t, text, keys.FormatBoundary(storageKey))
		parsed, err := keys.ParseBoundary(text)
		require.NoError(t, err)
		require.Equal(t, storageKey, parsed)
		require.NoError(t, keys.ValidateBoundary(storageKey))
	}
}

func TestOtherStorageKeysAreNotBoundaries(t *testing.T) {
	systemKey, _ := keys.GetSystemSpan(1)
	for _, storageKey := range []string{"", keys.UserEnd, string(systemKey), "clips", "clips/a", "a/b\x00c", "\x00a", "clips\x00\xff", "a b\x01"} {
		require.Error(t, keys.ValidateBoundary([]byte(storageKey)), "%q", storageKey)
	}
}

func TestSplitNamesOneBoundary(t *testing.T) {
	require.ErrorContains(t, keys.ValidateSplit(&zephyrv1.SplitRequest{}), "bucket is empty")
	require.ErrorContains(t, keys.ValidateSplit(&zephyrv1.SplitRequest{Bucket: "a", StartKey: keys.Encode("b", "")}), "only one")
	require.Error(t, keys.ValidateSplit(&zephyrv1.SplitRequest{StartKey: []byte(keys.UserEnd)}))
}

func TestGarbageListingResumesAtOrAfterAnyBoundary(t *testing.T) {
	for c := range 256 {
		boundary := []byte{'b', 0, byte(c), 'l'}
		require.GreaterOrEqual(t, string(keys.GetOwnerKey(keys.Garbage.GetBound(boundary))), string(boundary))
	}
}
