// Package workload reads and validates workload files. workloads/README.md describes the format.
package workload

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/zephyrline/zephyr/internal/bench/keyspace"
)

// Defaults of fields that a file omits.
const (
	DefaultClientCount = 256
	DefaultMaxKeys     = 1000
)

// Seconds is a duration, or a time relative to the end of the warm-up.
type Seconds float64

// ToDuration converts s.
func (s Seconds) ToDuration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Workload is the content of a workload file.
type Workload struct {
	Name        string  `json:"name"`
	Description string  `json:"description"`
	Seed        uint64  `json:"seed"`
	Warmup      Seconds `json:"warmup_s"`
	Duration    Seconds `json:"duration_s"`
	// Rate is shared by the tenants that have a RateShare.
	Rate        float64  `json:"rate_ops"`
	ClientCount int      `json:"clients"`
	Tenants     []Tenant `json:"tenants"`
	Faults      []Fault  `json:"faults"`
}

// Tenant is a class of accounts with the same kind of keys and traffic.
type Tenant struct {
	Name string `json:"name"`
	// KeysOf names the class whose keys this one uses. The next four fields are then zero.
	KeysOf          string  `json:"keys_of"`
	AccountCount    int64   `json:"accounts"`
	AccountSkew     float64 `json:"account_skew"`
	PreloadKeyCount int64   `json:"preload_keys"`
	KeyTemplate     string  `json:"key_template"`

	RateShare float64 `json:"rate_share"`
	Rate      float64 `json:"rate_ops"`
	// Start and Stop are nil for the start of the warm-up and the end of the run.
	Start *Seconds `json:"start_s"`
	Stop  *Seconds `json:"stop_s"`

	Mix               Mix        `json:"mix"`
	ContenderCount    int        `json:"contenders"`
	ReadPopularity    Popularity `json:"read_popularity"`
	WritePopularity   Popularity `json:"write_popularity"`
	ReadAfterWrite    float64    `json:"read_after_write"`
	ListAfterWrite    float64    `json:"list_after_write"`
	List              List       `json:"list"`
	UserMetadataBytes int        `json:"user_metadata_bytes"`
	EnqueuePrevious   bool       `json:"enqueue_previous"`
}

// Operation names an entry of a mix.
type Operation string

// The operations of a mix.
const (
	OperationGet          Operation = "get"
	OperationGetMissing   Operation = "get_missing"
	OperationList         Operation = "list"
	OperationPutNew       Operation = "put_new"
	OperationPutOverwrite Operation = "put_overwrite"
	OperationPutIfAbsent  Operation = "put_if_absent"
	OperationPutIfVersion Operation = "put_if_version"
	OperationDelete       Operation = "delete"
)

// Operations lists every operation.
var Operations = []Operation{
	OperationGet, OperationGetMissing, OperationList, OperationPutNew,
	OperationPutOverwrite, OperationPutIfAbsent, OperationPutIfVersion, OperationDelete,
}

// Mix holds the weight of each operation.
type Mix map[Operation]float64

// The kinds of popularity.
const (
	PopularityUniform = "uniform"
	PopularityZipf    = "zipf"
	PopularityLatest  = "latest"
	PopularityOldest  = "oldest"
	PopularityHotSet  = "hot_set"
)

// Popularity says how a key is chosen within an account.
type Popularity struct {
	Kind          string  `json:"kind"`
	Theta         float64 `json:"theta"`
	HotKeyCount   uint32  `json:"keys"`
	HotShare      float64 `json:"share"`
	ShiftInterval Seconds `json:"shift_every_s"`
}

// List shapes the LIST requests of a class.
type List struct {
	PrefixDepth int    `json:"prefix_depth"`
	Delimiter   string `json:"delimiter"`
	MaxKeys     int    `json:"max_keys"`
	MaxPages    int    `json:"max_pages"`
}

// Load reads the workload file at path.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	workload, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

// Parse decodes a workload, fills in defaults and validates it.
func Parse(data []byte) (*Workload, error) {
	workload := &Workload{ClientCount: DefaultClientCount}
	if err := decodeJSON(data, workload); err != nil {
		return nil, err
	}
	for i := range workload.Tenants {
		tenant := &workload.Tenants[i]
		tenant.ContenderCount = cmp.Or(tenant.ContenderCount, 1)
		tenant.ReadPopularity.Kind = cmp.Or(tenant.ReadPopularity.Kind, PopularityUniform)
		tenant.WritePopularity.Kind = cmp.Or(tenant.WritePopularity.Kind, PopularityUniform)
		tenant.List.MaxKeys = cmp.Or(tenant.List.MaxKeys, DefaultMaxKeys)
		tenant.List.MaxPages = cmp.Or(tenant.List.MaxPages, 1)
	}
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	return workload, nil
}

// ScaleKeys multiplies every count of accounts and of preloaded keys. A positive count stays
// positive.
func (w *Workload) ScaleKeys(factor float64) {
	scale := func(count int64) int64 {
		return max(min(count, 1), int64(math.Round(min(float64(count)*factor, math.MaxInt64/2))))
	}
	for i := range w.Tenants {
		tenant := &w.Tenants[i]
		tenant.AccountCount, tenant.PreloadKeyCount = scale(tenant.AccountCount), scale(tenant.PreloadKeyCount)
	}
}

// WithScaledRates returns a copy in which every rate is multiplied by factor.
func (w *Workload) WithScaledRates(factor float64) *Workload {
	scaled := *w
	scaled.Rate *= factor
	scaled.Tenants = slices.Clone(w.Tenants)
	for i := range scaled.Tenants {
		scaled.Tenants[i].Rate *= factor
	}
	return &scaled
}

// GetTenantRate returns the arrivals per second of tenant while it is active.
func (w *Workload) GetTenantRate(tenant *Tenant) float64 {
	if tenant.RateShare == 0 {
		return tenant.Rate
	}
	var totalShare float64
	for i := range w.Tenants {
		totalShare += w.Tenants[i].RateShare
	}
	return w.Rate * tenant.RateShare / totalShare
}

// GetTotalRate returns the arrivals per second while all tenants are active.
func (w *Workload) GetTotalRate() float64 {
	var total float64
	for i := range w.Tenants {
		total += w.GetTenantRate(&w.Tenants[i])
	}
	return total
}

// CountSeconds returns the number of measured seconds, the last of which may be partial.
func (w *Workload) CountSeconds() int { return int(math.Ceil(float64(w.Duration))) }

// GetClassNames returns the names of the tenants.
func (w *Workload) GetClassNames() []string {
	names := make([]string, len(w.Tenants))
	for i := range w.Tenants {
		names[i] = w.Tenants[i].Name
	}
	return names
}

// FindTenant returns the class with the given name, or nil.
func (w *Workload) FindTenant(name string) *Tenant {
	for i := range w.Tenants {
		if w.Tenants[i].Name == name {
			return &w.Tenants[i]
		}
	}
	return nil
}

// CountPreloadedKeys returns the number of keys that are stored before the warm-up.
func (w *Workload) CountPreloadedKeys() (count int64) {
	for i := range w.Tenants {
		count += w.Tenants[i].PreloadKeyCount
	}
	return count
}

// GetSpaceName returns the name of the class whose buckets the tenant uses.
func (t *Tenant) GetSpaceName() string { return cmp.Or(t.KeysOf, t.Name) }

// NewDataset returns a key space for each class that has keys of its own.
func (w *Workload) NewDataset() (keyspace.Dataset, error) {
	var dataset keyspace.Dataset
	var accountCount uint32
	for _, tenant := range w.Tenants {
		if tenant.KeysOf != "" {
			continue
		}
		template, err := keyspace.ParseTemplate(tenant.KeyTemplate)
		if err != nil {
			return nil, fmt.Errorf("key_template of class %s: %w", tenant.Name, err)
		}
		dataset = append(dataset, keyspace.NewSpace(keyspace.Config{
			Name: tenant.Name, Seed: w.Seed, Template: template,
			FirstAccountID: accountCount, AccountCount: uint32(tenant.AccountCount), AccountSkew: tenant.AccountSkew,
			PreloadKeyCount: uint64(tenant.PreloadKeyCount), UserMetadataBytes: tenant.UserMetadataBytes,
			HasDeletes: slices.ContainsFunc(w.Tenants, func(user Tenant) bool {
				return user.GetSpaceName() == tenant.Name && user.Mix[OperationDelete] > 0
			}),
		}))
		accountCount += uint32(tenant.AccountCount)
	}
	return dataset, nil
}

// GetDatasetDigest returns a hash of every setting that decides what the preload stores.
func (w *Workload) GetDatasetDigest() []byte {
	digest := sha256.New()
	fmt.Fprintln(digest, w.Seed)
	// Classes after the last preloaded one shift no account, so a later run may add them.
	tenants := w.Tenants
	for len(tenants) > 0 && tenants[len(tenants)-1].PreloadKeyCount == 0 {
		tenants = tenants[:len(tenants)-1]
	}
	for _, t := range tenants {
		if t.KeysOf == "" {
			fmt.Fprintln(digest, t.Name, t.AccountCount, t.AccountSkew, t.PreloadKeyCount, t.KeyTemplate, t.UserMetadataBytes)
		}
	}
	return digest.Sum(nil)
}
