package loader

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// A batch with a stored unique key costs all others of its tick a second one. To look each key up beforehand costs
// every batch a call to its shards. So a gateway does that only while such batches keep coming through it.

// waryFor is the time within which it must have had two.
const waryFor = 20 * time.Second

// repeaters has the times of the last two, by table.
type repeaters struct {
	mu sync.Mutex
	at map[schema.TableID][2]time.Time
}

func (r *repeaters) note(table schema.TableID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.at, func(_ schema.TableID, at [2]time.Time) bool { return time.Since(at[1]) > waryFor })
	r.at[table] = [2]time.Time{r.at[table][1], time.Now()}
}

func (r *repeaters) areCommon(table schema.TableID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.at[table][0]) < waryFor
}

// seek notes a unique key that the batch adds. Primary keys have been sampled or settled, and a correction may free others.
func (r *router) seek(shard uint16, index schema.IndexID, key []byte) {
	if r.isWary && index != schema.PrimaryID && len(r.replaced) == 0 {
		prefix := codec.AppendPrefix(make([]byte, 0, codec.PrefixLen+len(key)), int(shard), r.in.Table, index)
		r.sought = append(r.sought, append(prefix, key...))
	}
}

// checkSought only spares a tick. The shards still look at every key.
func (r *router) checkSought(ctx context.Context) error {
	if len(r.sought) == 0 {
		return nil
	}
	slices.SortFunc(r.sought, bytes.Compare)
	stored, err := r.tx.BatchGet(ctx, r.sought)
	if slices.ContainsFunc(stored, isFound) {
		r.repeaters.note(r.in.Table)
		return errAlone
	}
	return err
}
