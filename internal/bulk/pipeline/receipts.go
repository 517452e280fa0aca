package pipeline

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
)

// The write that publishes a file's rows leaves a receipt in the catalog, and no such write follows the end of the
// owner's epoch. The owner deletes a receipt only once the history has it. So the two together always say exactly which files are loaded.

func receiptsOf(t tasks.Task) string { return t.Key(tasks.Kept + "receipt/") }

func receiptKey(t tasks.Task, url string) string {
	hash := xxh3.HashString128(url).Bytes()
	return receiptsOf(t) + hex.EncodeToString(hash[:])
}

// receipts has Loads by URL.
type receipts map[string]Load

func readReceipts(tx *kv.Tx, t tasks.Task) receipts {
	all := receipts{}
	for _, entry := range tx.Peek(receiptsOf(t)) {
		var r fence.Received
		var n note
		tx.Decode(entry, &r)
		tx.Fail(wire.Unmarshal(r.Note, &n))
		all[n.URL] = n.loadOf(r)
	}
	return all
}

func (r receipts) urls() (urls []string) {
	for url := range r {
		urls = append(urls, url)
	}
	return urls
}

// enter puts them in the history.
func (r receipts) enter(ctx context.Context, s *sheet) error {
	return s.edit(ctx, r.urls(), func(_ int, f *File) { f.load(r[f.Object.URL], time.Now()) })
}

// forget spares the receipt of a later load of the same file.
func (r receipts) forget(tx *kv.Tx, t tasks.Task) {
	tx.UseReserve()
	for url, stored := range readReceipts(tx, t) {
		if r[url].Job == stored.Job {
			tx.Delete(receiptKey(t, url))
		}
	}
}
