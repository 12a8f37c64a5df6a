package promises

import (
	"slices"
	"strings"
	"time"
)

// listItem is an object or common prefix of a page.
type listItem struct {
	name string
	// object is zero for a common prefix.
	object object
	page   *page
}

// getItemName returns the item under which key is listed, and false if the request excludes it.
func (r *listRequest) getItemName(key string) (name string, isIncluded bool) {
	suffix, hasPrefix := strings.CutPrefix(key, r.prefix)
	name = key
	if index := strings.Index(suffix, r.delimiter); r.delimiter != "" && index >= 0 {
		name = r.prefix + suffix[:index+len(r.delimiter)]
	}
	return name, hasPrefix && name > r.startAfter
}

func (r *listRequest) isCommonPrefix(name string) bool {
	return r.delimiter != "" && strings.Contains(strings.TrimPrefix(name, r.prefix), r.delimiter)
}

// checkListing checks the shape of l, and turns what it shows and omits into observations.
func (c *checker) checkListing(l *listing) {
	keysByName := map[string][]string{}
	for _, key := range c.keys {
		if name, isIncluded := l.getItemName(key); isIncluded {
			keysByName[name] = append(keysByName[name], key)
		}
	}
	items, lastPage := c.collectItems(l)
	for index, item := range items {
		if index > 0 && item.name <= items[index-1].name {
			c.addFinding(promiseListOrder, item.name, "%+v returned it after %q", l.listRequest, items[index-1].name)
			return
		}
		if keysByName[item.name] == nil || l.isCommonPrefix(item.name) == item.object.exists() {
			c.addFinding(promiseListOrder, item.name, "it is not an item of %+v", l.listRequest)
			return
		}
	}
	for name, keys := range keysByName {
		index, isListed := slices.BinarySearchFunc(items, name, func(item listItem, name string) int {
			return strings.Compare(item.name, name)
		})
		if isListed {
			c.observeItem(items[index], keys)
			continue
		}
		// Any page from that of the previous item to that of the next one can have passed the keys.
		from, to := &l.pages[0], lastPage
		if index > 0 {
			from = items[index-1].page
		}
		if index < len(items) {
			to = items[index].page
		}
		if to == nil {
			continue
		}
		for _, key := range keys {
			c.observations = append(c.observations, observation{
				key: key, start: from.start, end: to.end, isFromList: true, endpoint: to.endpoint,
			})
		}
	}
}

// collectItems returns the items of all pages, and the page that ended the listing or nil.
func (c *checker) collectItems(l *listing) (items []listItem, lastPage *page) {
	for index := range l.pages {
		p := &l.pages[index]
		if c.checkCode(l.prefix, p.call, codeOK); p.code != codeOK {
			continue
		}
		isSorted := slices.IsSortedFunc(p.objects, func(a, b listedObject) int { return strings.Compare(a.key, b.key) })
		if !isSorted || !slices.IsSorted(p.commonPrefixes) || len(p.objects)+len(p.commonPrefixes) > l.maxKeys {
			c.addFinding(promiseListOrder, l.prefix, "%+v returned an unsorted or oversized page: %+v, %q",
				l.listRequest, p.objects, p.commonPrefixes)
		}
		firstIndex := len(items)
		for _, o := range p.objects {
			items = append(items, listItem{name: o.key, object: o.object, page: p})
		}
		for _, name := range p.commonPrefixes {
			items = append(items, listItem{name: name, page: p})
		}
		slices.SortFunc(items[firstIndex:], func(a, b listItem) int { return strings.Compare(a.name, b.name) })
		if p.nextPageToken == "" {
			lastPage = p
		}
	}
	return items, lastPage
}

// observeItem records what item says about keys, which are all those that it can stand for.
func (c *checker) observeItem(item listItem, keys []string) {
	if len(keys) == 1 {
		c.observations = append(c.observations, observation{
			key: keys[0], start: item.page.start, end: item.page.end, isFromList: true, endpoint: item.page.endpoint,
			object: item.object, showsOnlyExistence: !item.object.exists(),
		})
	} else if !c.mayAnyExist(keys, item.page.end) {
		c.addFinding(promiseListFreshness, item.name, "the common prefix is listed before any of its keys was written: %v", item.page.call)
	}
}

// mayAnyExist reports whether one of keys existed initially or may have been put before end.
func (c *checker) mayAnyExist(keys []string, end time.Duration) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return c.initial[key].current.exists() }) ||
		slices.ContainsFunc(c.writes, func(w *write) bool {
			return !w.isDelete && slices.Contains(keys, w.key) && w.mayHaveApplied() && w.attempts[0].start <= end
		})
}
