// Package skips remembers for some minutes which stored keys imports have skipped.
//
// An import waits for an earlier removal that may take a row in its way. But most writes never take a ticket, and a row
// may come to meet a waiting removal's condition only afterwards. No removal may free a key that a later import has
// skipped: the import's row would be missing, although both had succeeded. So each looks here at its turn, and is refused.
//
// The table's record has the highest ticket that has skipped anything. So a write looks only if a whole import has come
// and gone since its line.
package skips

import (
	"bytes"
	"strings"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const (
	recordPrefix = "skips/"          // + a table's first id + "/" + ticket: a Record, compressed
	forgottenKey = "skips-forgotten" // the highest ticket whose record is gone

	refusal = "an import that was sent after the statement may have skipped one of its rows: send the statement again to remove that row all the same"
)

// ErrSkipped ends a write with nothing changed. The server does not try it again, since it would have the same line.
var ErrSkipped = fault.New(fault.Conflict, refusal)

// IsRefusal recognizes ErrSkipped, also as the failure of a job.
func IsRefusal(err error) bool {
	return fault.Is(err, fault.Conflict) && strings.Contains(err.Error(), refusal)
}

// Record is what one import has skipped.
type Record struct {
	Ticket mvcc.Timestamp
	Table  schema.TableID
	Keys   Keys
}

func recordsOf(t *schema.Table) string { return recordPrefix + kv.Number(t.FirstID()) + "/" }

// Put records an import's keys, and reports whether there were any that are not recorded yet. The caller stores the table.
func Put(tx *kv.Tx, t *schema.Table, ticket mvcc.Timestamp, keys Keys) bool {
	if keys.IsZero() {
		return false
	}
	encoded, err := wire.Marshal(Record{ticket, t.ID, keys})
	tx.Fail(err)
	key, compressed := recordsOf(t)+kv.Number(ticket), s2.Encode(nil, encoded)
	var stored []byte
	if tx.Get(key, &stored) && bytes.Equal(stored, compressed) {
		return false
	}
	tx.Put(key, compressed)
	t.LastSkip = max(t.LastSkip, ticket)
	return true
}

// Since returns what the imports with tickets above a line had skipped by some time.
// It is ErrSkipped if that is no longer known, or if a rewrite has given the rows other keys since.
func Since(tx *kv.Tx, t *schema.Table, line, by mvcc.Timestamp) (set Set, _ error) {
	var forgotten mvcc.Timestamp
	if tx.Get(forgottenKey, &forgotten); forgotten > line {
		return set, ErrSkipped
	}
	for after := line; after < t.LastSkip; {
		entry, found := tx.Seek(recordsOf(t), kv.Number(after+1))
		if !found {
			break
		}
		r := decode(tx, entry)
		if after = r.Ticket; entry.Revision > by.Revision() {
			continue
		} else if r.Table != t.ID {
			return set, ErrSkipped
		}
		set.add(r)
	}
	return set, nil
}

func decode(tx *kv.Tx, entry kv.Entry) (r Record) {
	var compressed []byte
	tx.Decode(entry, &compressed)
	encoded, err := s2.Decode(nil, compressed)
	tx.Fail(err)
	tx.Decode(kv.Entry{Key: entry.Key, Value: encoded}, &r)
	return r
}

// Old lists the keys of the records that no write needs if its line is not below the given one.
func Old(tx *kv.Tx, line mvcc.Timestamp) (keys []string) {
	for _, entry := range tx.PeekKeys(recordPrefix) {
		if ticketOf(tx, entry.Key) <= line {
			keys = append(keys, entry.Key)
		}
	}
	return keys
}

// Forget drops a record, given its key.
func Forget(tx *kv.Tx, key string) {
	var forgotten mvcc.Timestamp
	if tx.Get(forgottenKey, &forgotten); ticketOf(tx, key) > forgotten {
		tx.Put(forgottenKey, ticketOf(tx, key))
	}
	tx.Delete(key)
}

func ticketOf(tx *kv.Tx, key string) mvcc.Timestamp {
	ticket, err := kv.ParseNumber(key[strings.LastIndex(key, "/")+1:])
	tx.Fail(err)
	return mvcc.Timestamp(ticket)
}
