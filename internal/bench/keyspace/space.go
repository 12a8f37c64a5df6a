// Package keyspace derives the buckets, keys and values of a benchmark from its seed.
//
// A key is identified by its account and its creation number. Its text, and the value of each
// write to it, are pure functions of those, so nothing is stored per key.
package keyspace

import (
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// Config describes the accounts and keys of one tenant class.
type Config struct {
	Name     string
	Seed     uint64
	Template *Template
	// FirstAccountID is the number of accounts in the spaces before this one.
	FirstAccountID uint32
	AccountCount   uint32
	// AccountSkew is the Zipf exponent of stored keys and of traffic across accounts.
	AccountSkew       float64
	PreloadKeyCount   uint64
	UserMetadataBytes int
	// HasDeletes reports whether any class deletes keys of this space.
	HasDeletes bool
}

// Space is the set of accounts of one tenant class. It is safe for concurrent use. Its tables
// hold no pointers, so millions of accounts cost the garbage collector nothing.
type Space struct {
	Config
	seed uint64
	// bucketNames is the concatenation of all bucket names.
	bucketNames string
	accounts    []accountRecord
}

type accountRecord struct {
	bucketStart, bucketEnd uint32
	preloadedCount         uint32
	// keyCount is the next creation number. It rises before the put that creates a key is sent.
	keyCount atomic.Uint32
}

// NewSpace divides the preloaded keys among the accounts.
func NewSpace(config Config) *Space {
	space := &Space{
		Config:   config,
		seed:     hash(config.Seed, xxh3.HashString(config.Name)),
		accounts: make([]accountRecord, config.AccountCount),
	}
	getWeight := func(index int) float64 { return math.Pow(float64(index+1), -config.AccountSkew) }
	var totalWeight, cumulativeWeight float64
	for index := range space.accounts {
		totalWeight += getWeight(index)
	}
	var names []byte
	var assignedCount uint64
	for index := range space.accounts {
		record := &space.accounts[index]
		record.bucketStart = uint32(len(names))
		names = strconv.AppendInt(append(append(names, config.Name...), '-'), int64(index), 10)
		record.bucketEnd = uint32(len(names))

		cumulativeWeight += getWeight(index)
		cumulativeCount := uint64(math.Round(float64(config.PreloadKeyCount) * (cumulativeWeight / totalWeight)))
		record.preloadedCount = uint32(cumulativeCount - assignedCount)
		record.keyCount.Store(record.preloadedCount)
		assignedCount = cumulativeCount
	}
	space.bucketNames = string(names)
	return space
}

// GetAccount returns the account that owns the bucket NAME-index.
func (s *Space) GetAccount(index uint32) Account { return Account{Space: s, Index: index} }

// SampleAccount returns an account with probability proportional to its share of the traffic.
func (s *Space) SampleAccount(random *rand.Rand) Account {
	return s.GetAccount(SampleZipf(random, s.AccountSkew, s.AccountCount))
}

// Account is one bucket of a space.
type Account struct {
	Space *Space
	Index uint32
}

func (a Account) getRecord() *accountRecord { return &a.Space.accounts[a.Index] }

func (a Account) getSeed() uint64 { return hash(a.Space.seed, uint64(a.Index)) }

// GetBucket returns the name of the account's bucket.
func (a Account) GetBucket() string {
	record := a.getRecord()
	return a.Space.bucketNames[record.bucketStart:record.bucketEnd]
}

// GetKey returns the key with the given creation number.
func (a Account) GetKey(number uint32) Key { return Key{Account: a, Number: number} }

// GetPreloadedCount returns the number of keys that the preload writes to the account.
func (a Account) GetPreloadedCount() uint32 { return a.getRecord().preloadedCount }

// GetKeyCount returns a bound on the numbers of all keys that may have been written. It is at
// least 1, so that there is always a key to choose.
func (a Account) GetKeyCount() uint32 { return max(1, a.getRecord().keyCount.Load()) }

// GetNextKey returns the key that AllocateKey would return.
func (a Account) GetNextKey() Key { return a.GetKey(a.getRecord().keyCount.Load()) }

// AllocateKey returns a key that no earlier call has returned and that was not preloaded.
func (a Account) AllocateKey() Key { return a.GetKey(a.getRecord().keyCount.Add(1) - 1) }

// Scatter maps a popularity rank to a key. Ranks are permuted among the preloaded keys, in
// another way for each epoch. Keys created later keep their number as their rank, so the mapping
// does not change as the account grows.
func (a Account) Scatter(rank uint32, epoch uint64) Key {
	if count := a.GetPreloadedCount(); rank < count {
		rank = permuteBelow(hash(a.getSeed(), epoch), rank, count)
	}
	return a.GetKey(rank)
}

// Key identifies one object.
type Key struct {
	Account
	// Number is the key's position in the account's creation order.
	Number uint32
}

// GetID returns a number that no other key of the dataset has.
func (k Key) GetID() uint64 { return uint64(k.Space.FirstAccountID+k.Index)<<32 | uint64(k.Number) }

// IsPreloaded reports whether the preload writes the key.
func (k Key) IsPreloaded() bool { return k.Number < k.GetPreloadedCount() }

// AppendText appends the text of the key, without its bucket, to buffer.
func (k Key) AppendText(buffer []byte) []byte {
	return k.Space.Template.appendKey(buffer, k.getSeed(), k.Number)
}

// GetText returns the text of the key, without its bucket.
func (k Key) GetText() string {
	var scratch [128]byte
	return string(k.AppendText(scratch[:0]))
}

// TextBuffer builds the texts of keys without allocating. Each text is valid until the next call.
type TextBuffer struct{ text []byte }

// FormatKey returns key.GetText().
func (b *TextBuffer) FormatKey(key Key) string {
	b.text = key.AppendText(b.text[:0])
	return aliasString(b.text)
}

// FormatMissingKey returns a text that sorts next to that of key, and that no key has.
func (b *TextBuffer) FormatMissingKey(key Key, suffix uint32) string {
	b.text = strconv.AppendUint(append(key.AppendText(b.text[:0]), '~'), uint64(suffix), 36)
	return aliasString(b.text)
}

func aliasString(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// String returns BUCKET/KEY.
func (k Key) String() string { return k.GetBucket() + "/" + k.GetText() }

// Dataset is all spaces of a workload, in order of FirstAccountID.
type Dataset []*Space

// FindKey is the inverse of Key.GetID.
func (d Dataset) FindKey(id uint64) Key {
	accountID, index := uint32(id>>32), len(d)-1
	for d[index].FirstAccountID > accountID {
		index--
	}
	return d[index].GetAccount(accountID - d[index].FirstAccountID).GetKey(uint32(id))
}

// FindSpace returns the space with the given name, or nil.
func (d Dataset) FindSpace(name string) *Space {
	for _, space := range d {
		if space.Name == name {
			return space
		}
	}
	return nil
}

// CountPreloadedKeys returns the number of preloaded keys of all spaces.
func (d Dataset) CountPreloadedKeys() uint64 {
	var count uint64
	for _, space := range d {
		count += space.PreloadKeyCount
	}
	return count
}

// Share is one of several nearly equal parts: of a run among generator processes, or of one
// generator's work among its workers or streams.
type Share struct {
	Index, Count int
}

// getBounds returns the share's part of [start, end).
func (s Share) getBounds(start, end uint64) (uint64, uint64) {
	index, count := uint64(s.Index), uint64(s.Count)
	return start + (end-start)*index/count, start + (end-start)*(index+1)/count
}

// Subdivide returns the share of the whole that is part of s.
func (s Share) Subdivide(part Share) Share {
	return Share{Index: s.Index*part.Count + part.Index, Count: s.Count * part.Count}
}

// GetSize returns the share's part of total.
func (s Share) GetSize(total int) int {
	start, end := s.getBounds(0, uint64(total))
	return int(end - start)
}

// Owns reports whether this generator is the only one that writes key after the preload.
func (s Share) Owns(key Key) bool {
	return s.Count == 1 || hash(0, key.GetID())%uint64(s.Count) == uint64(s.Index)
}
