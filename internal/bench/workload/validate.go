package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"

	"github.com/zephyrline/zephyr/internal/bench/keyspace"
)

// These limits keep key IDs within 64 bits, and requests within the limits of the service.
const (
	maxTenantCount       = 64
	maxAccountCount      = 50_000_000
	maxKeysPerAccount    = 2_000_000_000
	maxKeyBytes          = 1000
	maxUserMetadataBytes = 8192 - len(keyspace.MetadataName)
	maxExponent          = 10
	maxRate              = 1e10
	maxSeconds           = 30 * 24 * 3600
)

var classNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// validator collects the errors of the fields under one path.
type validator struct {
	path   string
	errors *[]error
}

func (v validator) enter(format string, arguments ...any) validator {
	return validator{path: v.path + fmt.Sprintf(format, arguments...) + ".", errors: v.errors}
}

func (v validator) require(isValid bool, field, format string, arguments ...any) {
	if !isValid {
		*v.errors = append(*v.errors, fmt.Errorf("%s%s: %s", v.path, field, fmt.Sprintf(format, arguments...)))
	}
}

func requireRange[T ~int | ~int64 | ~float64](v validator, field string, value, low, high T) {
	v.require(value >= low && value <= high, field, "%v is not between %v and %v", value, low, high)
}

func requireOneOf[T ~string](v validator, field string, value T, choices ...T) {
	v.require(slices.Contains(choices, value), field, "%q is not one of %v", value, choices)
}

// Validate returns an error that names each invalid field.
func (w *Workload) Validate() error {
	v := validator{errors: new([]error)}
	requireRange(v, "warmup_s", w.Warmup, 0, maxSeconds)
	requireRange(v, "duration_s", w.Duration, 0.001, maxSeconds)
	requireRange(v, "rate_ops", w.Rate, 0, maxRate)
	requireRange(v, "clients", w.ClientCount, 1, 1_000_000)
	v.require(len(w.Tenants) > 0 && len(w.Tenants) <= maxTenantCount, "tenants",
		"has %d classes, expected 1 to %d", len(w.Tenants), maxTenantCount)
	v.require(w.Rate > 0 || !slices.ContainsFunc(w.Tenants, func(t Tenant) bool { return t.RateShare > 0 }),
		"rate_ops", "must be positive when a class has a rate_share")
	for i := range w.Tenants {
		tenant, v := &w.Tenants[i], v.enter("tenants[%d]", i)
		v.require(classNamePattern.MatchString(tenant.Name), "name", "%q does not match %s", tenant.Name, classNamePattern)
		v.require(w.FindTenant(tenant.Name) == tenant, "name", "%q is used twice", tenant.Name)
		w.validateKeys(v, tenant)
		w.validateTraffic(v, tenant)
	}
	for i := range w.Faults {
		w.validateFault(v.enter("faults[%d]", i), &w.Faults[i])
	}
	return errors.Join(*v.errors...)
}

func (w *Workload) validateKeys(v validator, t *Tenant) {
	requireRange(v, "user_metadata_bytes", t.UserMetadataBytes, 0, maxUserMetadataBytes)
	if t.KeysOf != "" {
		owner := w.FindTenant(t.KeysOf)
		v.require(owner != nil && owner.KeysOf == "", "keys_of", "%q is not a class with keys of its own", t.KeysOf)
		v.require(t.AccountCount == 0 && t.AccountSkew == 0 && t.PreloadKeyCount == 0 && t.KeyTemplate == "",
			"keys_of", "excludes accounts, account_skew, preload_keys and key_template")
		return
	}
	requireRange(v, "accounts", t.AccountCount, 1, maxAccountCount)
	requireRange(v, "account_skew", t.AccountSkew, 0, maxExponent)
	// The first account has the most keys, and a share of at most 1 / accounts^(1 - skew).
	requireRange(v, "preload_keys", t.PreloadKeyCount, 0,
		int64(maxKeysPerAccount*max(1, math.Pow(float64(max(1, t.AccountCount)), 1-t.AccountSkew))))
	template, err := keyspace.ParseTemplate(t.KeyTemplate)
	v.require(err == nil, "key_template", "%v", err)
	if err == nil {
		length := len(template.GetLongestKey())
		v.require(length <= maxKeyBytes, "key_template", "yields keys of %d bytes, over the limit of %d", length, maxKeyBytes)
	}
}

func (w *Workload) validateTraffic(v validator, t *Tenant) {
	requireRange(v, "rate_share", t.RateShare, 0, maxRate)
	requireRange(v, "rate_ops", t.Rate, 0, maxRate)
	v.require((t.RateShare != 0) != (t.Rate != 0), "rate_share", "exactly one of rate_share and rate_ops must be positive")
	if t.Start != nil {
		requireRange(v, "start_s", *t.Start, -maxSeconds, maxSeconds)
	}
	if t.Stop != nil {
		requireRange(v, "stop_s", *t.Stop, -maxSeconds, maxSeconds)
		v.require(t.Start == nil || *t.Start < *t.Stop, "stop_s", "%v is not after start_s", *t.Stop)
	}
	var totalWeight float64
	for _, operation := range slices.Sorted(maps.Keys(t.Mix)) {
		requireOneOf(v, "mix", operation, Operations...)
		requireRange(v, "mix."+string(operation), t.Mix[operation], 0, maxRate)
		totalWeight += t.Mix[operation]
	}
	v.require(totalWeight > 0, "mix", "needs a positive weight")
	requireRange(v, "contenders", t.ContenderCount, 1, max(1, w.ClientCount))
	t.ReadPopularity.validate(v.enter("read_popularity"))
	t.WritePopularity.validate(v.enter("write_popularity"))
	requireRange(v, "read_after_write", t.ReadAfterWrite, 0, 1)
	requireRange(v, "list_after_write", t.ListAfterWrite, 0, 1)
	requireRange(v, "list.prefix_depth", t.List.PrefixDepth, 0, maxKeyBytes)
	requireRange(v, "list.max_keys", t.List.MaxKeys, 1, DefaultMaxKeys)
	requireRange(v, "list.max_pages", t.List.MaxPages, 1, 1_000_000)
}

func (p *Popularity) validate(v validator) {
	requireOneOf(v, "kind", p.Kind, PopularityUniform, PopularityZipf, PopularityLatest, PopularityOldest, PopularityHotSet)
	if p.Kind == PopularityZipf || p.Kind == PopularityLatest {
		requireRange(v, "theta", p.Theta, 0.001, maxExponent)
	} else {
		v.require(p.Theta == 0, "theta", "does not apply to kind %q", p.Kind)
	}
	if p.Kind == PopularityHotSet {
		v.require(p.HotKeyCount > 0, "keys", "must be positive")
		requireRange(v, "share", p.HotShare, 1e-9, 1)
	} else {
		v.require(p.HotKeyCount == 0, "keys", "does not apply to kind %q", p.Kind)
		v.require(p.HotShare == 0, "share", "does not apply to kind %q", p.Kind)
	}
	if p.ShiftInterval != 0 {
		requireRange(v, "shift_every_s", p.ShiftInterval, 0.001, maxSeconds)
	}
}

func (w *Workload) validateFault(v validator, f *Fault) {
	requireRange(v, "at_s", f.At, 0, maxSeconds)
	if f.For != nil {
		requireRange(v, "for_s", *f.For, 0, maxSeconds)
	}
	requireOneOf(v, "action", f.Action, ActionKill, ActionPause, ActionIsolate, ActionSlow, ActionSlowDisk, ActionWipe, ActionRollback)
	requireRange(v, "stopped_share", f.StoppedShare, 0, 1)
	v.require(f.StoppedShare == 0 || f.Action == ActionSlow, "stopped_share", "needs the action %q, not %q", ActionSlow, f.Action)
	switch selector, argument := f.ParseTarget(); selector {
	case SelectorAny, SelectorAll:
		requireOneOf(v, "target", argument, "store", "cache", "witness")
	case SelectorLeader, SelectorFollower, SelectorCache, SelectorWitness:
		v.require(w.FindTenant(argument) != nil, "target", "%q is not a class", argument)
	default:
		v.require(false, "target", "%q does not start with leader:, follower:, cache:, witness:, any: or all:", f.Target)
	}
}
