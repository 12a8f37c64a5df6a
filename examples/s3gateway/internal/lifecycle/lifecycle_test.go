package lifecycle

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const oneDayExpiration = "<Expiration><Days>1</Days></Expiration>"

func parseRules(rules ...string) (*Configuration, error) {
	const start = "<Rule><Status>Enabled</Status>"
	return Parse([]byte("<LifecycleConfiguration>" + start + strings.Join(rules, "</Rule>"+start) + "</Rule></LifecycleConfiguration>"))
}

func TestFilterThatWouldSelectOtherObjectsIsRefused(t *testing.T) {
	for filter, expected := range map[string]error{
		"":                           ErrMalformed,
		"<Filters/>":                 ErrMalformed,
		"<Filter>logs/</Filter>":     ErrMalformed,
		"<Filter/><Prefix/>":         ErrMalformed,
		"<Prefix><a>b</a></Prefix>":  ErrMalformed,
		"<Filter><prefix/></Filter>": ErrMalformed,
		"<Filter><Prefix>a</Prefix><Prefix/></Filter>":                                         ErrMalformed,
		"<Filter><ObjectSizeGreaterThan>-1</ObjectSizeGreaterThan></Filter>":                   ErrMalformed,
		"<Filter><ObjectSizeLessThan>0</ObjectSizeLessThan></Filter>":                          ErrInvalidArgument,
		"<Filter><ObjectSizeGreaterThan>18446744073709551615</ObjectSizeGreaterThan></Filter>": ErrInvalidArgument,
		"<Filter><Prefix>a</Prefix><And><Prefix>b</Prefix></And></Filter>":                     ErrInvalidArgument,
		"<Filter><And><Tag><Key>a</Key></Tag><Tag><Key>a</Key></Tag></And></Filter>":           ErrInvalidArgument,
	} {
		_, err := parseRules(filter + oneDayExpiration)
		require.ErrorIs(t, err, expected, filter)
	}
}

func TestInvalidActionIsRefused(t *testing.T) {
	for action, expected := range map[string]error{
		"":                                  ErrInvalidArgument,
		"<Expiration/>":                     ErrMalformed,
		"<Transition/>":                     ErrTransition,
		"<NoncurrentVersionExpiration/>":    ErrInvalidArgument,
		"<AbortIncompleteMultipartUpload/>": ErrInvalidArgument,
		"<Expiration><Days/></Expiration>":  ErrInvalidArgument,
		"<Expiration><Days>1.5</Days></Expiration>":                                ErrMalformed,
		"<Expiration><Date>2030-01-01T00:00:00+01:00</Date></Expiration>":          ErrInvalidArgument,
		"<Expiration><Date>2030-01-01T00:00:00Z</Date><Days>1</Days></Expiration>": ErrMalformed,
	} {
		_, err := parseRules("<Filter/>" + action)
		require.ErrorIs(t, err, expected, action)
	}
	_, err := parseRules("<ID>a</ID><Filter/>"+oneDayExpiration, "<ID>a</ID><Filter/>"+oneDayExpiration)
	require.ErrorIs(t, err, ErrInvalidArgument)
}

func TestObjectExpiresAtTheFirstMidnightAfterItsAge(t *testing.T) {
	configuration, err := parseRules(
		"<ID>late</ID><Filter/><Expiration><Days>9</Days></Expiration>",
		"<ID>early</ID><Prefix>logs/</Prefix><Expiration><Days>3</Days></Expiration>")
	require.NoError(t, err)
	modifiedAt := time.Date(2014, 1, 15, 10, 30, 0, 0, time.UTC)
	expiresAt, ruleID := configuration.FindExpiry("logs/a", 0, nil, modifiedAt)
	require.Equal(t, "early", ruleID)
	require.Equal(t, time.Date(2014, 1, 19, 0, 0, 0, 0, time.UTC), expiresAt)
	require.False(t, modifiedAt.Before(Clock{expiresAt.Add(-1), Day}.GetCutoff(3)))
	require.True(t, modifiedAt.Before(Clock{expiresAt, Day}.GetCutoff(3)))
	require.False(t, modifiedAt.Before(Clock{expiresAt, Day}.GetCutoff(math.MaxInt32)), "the age overflows a Duration")
}
