package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	auditInterval    = 10 * time.Millisecond
	auditConcurrency = 32
)

// ledgerEntry is a key that nobody writes again, and its final state.
type ledgerEntry struct {
	bucket, key string
	expected    object
}

// ledger is safe for concurrent use.
type ledger struct {
	mutex sync.Mutex
	// entries only grows.
	entries []ledgerEntry
}

func (l *ledger) addKeys(bucket string, states map[string]keyState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, state := range states {
		l.entries = append(l.entries, ledgerEntry{bucket, key, state.current})
	}
}

func (l *ledger) getEntries() []ledgerEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.entries
}

func (e ledgerEntry) checkRead(audit call) []finding {
	if (audit.code == codeOK || audit.code == codeNotFound) && audit.object == e.expected {
		return nil
	}
	return []finding{newFinding(promiseDurability, "%s/%s: expected %+v, got %v", e.bucket, e.key, e.expected, audit)}
}

// auditRandomKeys reads keys of source until ctx ends.
func (e *environment) auditRandomKeys(ctx context.Context, random *rand.Rand, source *ledger) {
	for ; ctx.Err() == nil; time.Sleep(auditInterval) {
		if entries := source.getEntries(); len(entries) > 0 {
			entry := pickElement(random, entries)
			if audit := callGet(e.pickHTTPEndpoint(random), readTimeout, entry.bucket, entry.key); !audit.code.isRetryable() {
				e.report.addFindings(entry.checkRead(audit)...)
				e.report.addCount(groupOperations, "audit", 1)
			}
		}
	}
}

// auditAllKeys reads every key of the ledgers. A key that stays unreadable counts as lost.
func (e *environment) auditAllKeys() {
	entries := slices.Concat(e.ledger.getEntries(), e.importLedger.getEntries())
	var auditors sync.WaitGroup
	for offset := range auditConcurrency {
		auditors.Go(func() {
			for index := offset; index < len(entries); index += auditConcurrency {
				entry := entries[index]
				audit := e.getWithRetries(entry.bucket, entry.key)
				e.report.addFindings(entry.checkRead(audit)...)
				e.report.addCount(groupOperations, "final audit", 1)
				if audit.code.isRetryable() {
					return
				}
			}
		})
	}
	auditors.Wait()
}
