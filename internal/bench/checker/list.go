package checker

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/bench/keyspace"
	"github.com/zephyrline/zephyr/internal/net/listing"
)

// maxCandidateCount bounds the keys that are examined for omission from one page.
const maxCandidateCount = 8192

// item is an object or a common prefix of a page.
type item struct {
	text []byte
	// number is valid if the item is an object with an identified value.
	number    uint32
	hasNumber bool
}

// Listing is a LIST in flight, of one or more pages. It is not safe for concurrent use.
type Listing struct {
	directory         keyspace.Directory
	prefix, delimiter []byte
	maxItemCount      int
	// chunkSeed identifies the account, the prefix and the delimiter.
	chunkSeed uint64
	// anchorBefore is the state of the directory's anchor before the first page.
	anchorBefore keyState
	// startedAt and pageStartedAt are values of table.clock for the first and the current page.
	startedAt, pageStartedAt uint32
	// last is the highest item so far, or start_after.
	last item
}

// BeginList must be called before request, the first page of a LIST of directory, is sent.
func (c *Checker) BeginList(directory keyspace.Directory, request *zephyrv1.ListRequest) *Listing {
	now := c.table.clock.Add(1)
	return &Listing{
		directory: directory, prefix: []byte(request.Prefix), delimiter: []byte(request.Delimiter),
		maxItemCount: int(request.MaxKeys), last: item{text: []byte(request.StartAfter)},
		chunkSeed:    computeChunkSeed(directory.Anchor.Account, request),
		anchorBefore: c.table.get(directory.Anchor.GetID()), startedAt: now, pageStartedAt: now,
	}
}

// getItemText returns the item that represents key: its common prefix if it has one, or itself.
// key starts with the listing's prefix.
func (l *Listing) getItemText(key []byte) (text []byte, isCommonPrefix bool) {
	if len(l.delimiter) > 0 {
		if index := bytes.Index(key[len(l.prefix):], l.delimiter); index >= 0 {
			return key[:len(l.prefix)+index+len(l.delimiter)], true
		}
	}
	return key, false
}

// pageChecker checks one page at a time, with reusable buffers.
type pageChecker struct {
	checker *Checker
	listing *Listing
	keyText []byte
	history history
	// numbers are those of the identified objects.
	numbers     numberSet
	objectCount int
	// lastObject owns its text.
	lastObject item
	// chunkObjects has the identified objects of the current chunk.
	chunkObjects   []listedObject
	commonPrefixes [][]byte
	// isPrefixBacked has one entry for each common prefix: a key under it may exist.
	isPrefixBacked []bool
	// settledGroups is a direct-mapped cache of the IDs of common prefixes that need no further key.
	settledGroups [1024]uint64
}

var pageCheckers = sync.Pool{New: func() any { return new(pageChecker) }}

// EndPage checks one page, the items of a wire.ListReply, and returns its number of items.
// It must be called before the next page is requested.
func (c *Checker) EndPage(listing *Listing, page []byte, isLastPage bool) (itemCount int) {
	p := pageCheckers.Get().(*pageChecker)
	defer pageCheckers.Put(p)
	p.numbers.reset(listing.maxItemCount)
	p.checker, p.listing = c, listing
	p.objectCount, p.commonPrefixes = 0, p.commonPrefixes[:0]
	p.lastObject = item{text: append(p.lastObject.text[:0], listing.last.text...), number: listing.last.number, hasNumber: listing.last.hasNumber}
	if err := p.checkItems(page); err != nil {
		p.reportShape(err)
		return p.objectCount + len(p.commonPrefixes)
	}
	last := p.lastObject
	if count := len(p.commonPrefixes); count > 0 && bytes.Compare(p.commonPrefixes[count-1], last.text) > 0 {
		last = item{text: p.commonPrefixes[count-1]}
	}
	if isLastPage {
		p.checkCompleteness(nil)
	} else {
		p.checkCompleteness(&last)
		listing.last = last
		listing.last.text = bytes.Clone(last.text) // The caller may reuse page.
		listing.pageStartedAt = c.table.clock.Add(1)
	}
	return p.objectCount + len(p.commonPrefixes)
}

func (p *pageChecker) reportShape(err error) {
	p.checker.report(KindListShape, "List of %s/%s with delimiter %q: %v",
		p.listing.directory.Anchor.GetBucket(), p.listing.prefix, p.listing.delimiter, err)
}

// checkItems checks the items that the page contains. It returns an error if their shape is wrong.
func (p *pageChecker) checkItems(items []byte) (err error) {
	lastPrefix, reader := p.listing.last.text, keys.FieldReader{Rest: items}
	for err == nil && reader.ReadNext() {
		switch reader.Number {
		case listing.PagesField:
			err = p.checkChunk(reader.Data)
		case keys.ObjectsField:
			text, seen := decodeObject(p.listing.directory.Anchor.Account, reader.Data)
			err = p.checkObject(text, &seen)
		case keys.CommonPrefixesField:
			err = p.checkItemText(reader.Data, lastPrefix, true)
			lastPrefix, p.commonPrefixes = reader.Data, append(p.commonPrefixes, reader.Data)
		default:
			err = fmt.Errorf("page has the unexpected field %d", reader.Number)
		}
	}
	if reader.IsMalformed {
		return fmt.Errorf("page is malformed at byte %d", len(items)-len(reader.Rest))
	}
	return cmp.Or(err, p.checkSpace(0))
}

// checkSpace returns an error unless max_keys allows addedCount more items.
func (p *pageChecker) checkSpace(addedCount int) error {
	if count := p.objectCount + len(p.commonPrefixes) + addedCount; count > p.listing.maxItemCount {
		return fmt.Errorf("page has at least %d items, but max_keys is %d", count, p.listing.maxItemCount)
	}
	return nil
}

func (p *pageChecker) checkItemText(text, previous []byte, isCommonPrefix bool) error {
	if !bytes.HasPrefix(text, p.listing.prefix) {
		return fmt.Errorf("item %q is outside the prefix", text)
	}
	if bytes.Compare(text, previous) <= 0 {
		return fmt.Errorf("item %q follows %q", text, previous)
	}
	if expected, hasDelimiter := p.listing.getItemText(text); hasDelimiter != isCommonPrefix || len(expected) != len(text) {
		return fmt.Errorf("item %q is not grouped by the delimiter", text)
	}
	return nil
}

// checkObject checks an object with the key text. It clears seen.isIdentified if the fields are another key's.
func (p *pageChecker) checkObject(text []byte, seen *observation) error {
	if err := cmp.Or(p.checkItemText(text, p.lastObject.text, false), p.checkSpace(1)); err != nil {
		return err
	}
	key := seen.write.Key
	if seen.isIdentified {
		p.keyText = key.AppendText(p.keyText[:0])
		seen.isIdentified = bytes.Equal(p.keyText, text)
	}
	p.objectCount++
	p.lastObject = item{text: append(p.lastObject.text[:0], text...), number: key.Number, hasNumber: seen.isIdentified}
	if seen.isIdentified {
		p.checkFreshness(seen)
	} else if !p.checker.config.HasResidualKeys {
		p.checker.report(KindCorruptValue, "List returned an object for %s/%s that no put to that key produces",
			p.listing.directory.Anchor.GetBucket(), text)
	}
	return nil
}

// checkFreshness checks an identified object against the writes of its key.
func (p *pageChecker) checkFreshness(seen *observation) {
	p.numbers.add(seen.write.Key.Number)
	h := p.getHistory(seen.write.Key, p.listing.pageStartedAt)
	p.checker.checkValue("List", h, seen)
}

// getHistory returns the history of key since table.clock reached startedAt. It is valid until the next call.
func (p *pageChecker) getHistory(key keyspace.Key, startedAt uint32) *history {
	h := &p.history
	h.key, h.after = key, p.checker.table.get(key.GetID())
	switch {
	case h.after.changedAt < startedAt:
		h.before = h.after
	case key == p.listing.directory.Anchor:
		h.before = p.listing.anchorBefore
	default:
		h.before = unknownState
	}
	return h
}

// checkCompleteness checks the page against the directory's keys above the previous page and up
// to last, which is nil for the end of the directory.
func (p *pageChecker) checkCompleteness(last *item) {
	p.isPrefixBacked = append(p.isPrefixBacked[:0], make([]bool, len(p.commonPrefixes))...)
	directory, first := &p.listing.directory, &p.listing.last
	grouping, isGrouped := directory.GetGrouping(p.listing.delimiter)
	if isGrouped {
		clear(p.settledGroups[:])
	}
	lowerBound, upperBound, hasUpperBound := directory.NewBound(first.number), keyspace.Bound{}, last != nil && last.hasNumber
	if hasUpperBound {
		upperBound = directory.NewBound(last.number)
	}
	isComplete := directory.Visit(maxCandidateCount, func(number uint32) {
		if isGrouped {
			id := grouping.GetGroupID(number)
			slot := &p.settledGroups[id%uint64(len(p.settledGroups))]
			if *slot != id && p.checkUnlistedKey(directory.Anchor.GetKey(number), last) {
				*slot = id
			}
			return
		}
		// Most keys are listed, outside the page or deleted, which shows without their text.
		if hasUpperBound && upperBound.IsBelow(number) || first.hasNumber && !lowerBound.IsBelow(number) || p.numbers.contains(number) {
			return
		}
		key := directory.Anchor.GetKey(number)
		if len(p.commonPrefixes) > 0 || !p.checker.mayBeAbsent(p.getHistory(key, p.listing.startedAt)) {
			p.checkUnlistedKey(key, last)
		}
	})
	config := &p.checker.config
	if index := slices.Index(p.isPrefixBacked, false); index >= 0 && isComplete && config.Share.Count == 1 && !config.HasResidualKeys {
		p.reportShape(fmt.Errorf("no key exists under common prefix %q", p.commonPrefixes[index]))
	}
}

// checkUnlistedKey checks a key of the directory that is not among the page's objects. It returns
// true if the key's item is outside the page, or is a listed common prefix that some key backs.
func (p *pageChecker) checkUnlistedKey(key keyspace.Key, last *item) (isSettled bool) {
	p.keyText = key.AppendText(p.keyText[:0])
	text, _ := p.listing.getItemText(p.keyText)
	if bytes.Compare(text, p.listing.last.text) <= 0 || last != nil && bytes.Compare(text, last.text) > 0 {
		return true
	}
	// An earlier page may have passed the key's position, so the history starts with the listing.
	if index, isListed := slices.BinarySearchFunc(p.commonPrefixes, text, bytes.Compare); isListed {
		if !p.isPrefixBacked[index] {
			p.isPrefixBacked[index] = p.checker.mayExist(p.getHistory(key, p.listing.startedAt))
		}
		return p.isPrefixBacked[index]
	}
	if h := p.getHistory(key, p.listing.startedAt); !p.checker.mayBeAbsent(h) {
		p.checker.report(KindMissingKey, "List of prefix %q with delimiter %q after %q omitted %s; state before %+v, after %+v",
			p.listing.prefix, p.listing.delimiter, p.listing.last.text, key, h.before, h.after)
	}
	return false
}
