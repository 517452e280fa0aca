package meta

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/tables"
)

// use is what a part of the catalog is for, in an operator's words.
type use string

const (
	oldVersions use = "old versions of its records"
	labels      use = "labels"
)

func useOf(key string) use {
	switch {
	case fence.IsLabel(key):
		return labels
	case strings.HasPrefix(key, fence.Blobs):
		return "jobs' plans and bad rows"
	case strings.HasPrefix(key, tables.LogPrefix):
		return "the past, which version_retention_seconds and changefeeds keep"
	case strings.HasPrefix(key, tables.Schemas):
		return "tables' definitions"
	}
	return "jobs and other records"
}

// measure returns the bytes of each use. It goes through all keys.
func (s *session) measure() map[use]int64 {
	v, bytes := s.store.verifier, map[use]int64{oldVersions: s.inUse()}
	v.mu.Lock()
	defer v.mu.Unlock()
	for key, r := range v.digest.live {
		bytes[useOf(key)] += int64(r.size)
		bytes[oldVersions] -= int64(r.size)
	}
	return bytes
}

// needsRoomOfPast is false while only old versions crowd the catalog, as after a burst. Giving up the past would not free those.
func (s *session) needsRoomOfPast() bool {
	return s.inUse() > s.quota()/2 && s.inUse()-s.measure()[oldVersions] > s.quota()/4
}

// quotaWatch tells the nodes and status when the catalog lacks room.
type quotaWatch struct {
	*term
	// noted is the shortage that the catalog has, or nil before the first look.
	noted       *string
	explainedAt time.Duration
}

func (w *quotaWatch) look(state *fence.State) error {
	used, quota, shortage := w.inUse(), w.quota(), ""
	if used > quota/4*3 { // the rest is for all other jobs
		shortage = "the catalog is nearly full"
	} else if _, usable, err := headroom.ForFiles().Room(w.Dir); err == nil && usable == 0 {
		shortage = "the disk of the catalog is nearly full"
	}
	if w.noted == nil || *w.noted != shortage {
		if err := w.amend(func(tx *kv.Tx) { fence.NoteShortage(tx, shortage) }); err != nil {
			return err
		}
		w.noted = &shortage
	}
	return w.explain(state, used, quota)
}

func (w *quotaWatch) explain(state *fence.State, used, quota int64) error {
	const every = 10 * time.Second
	if used <= quota/2 {
		w.crowding.Store(nil)
		return nil
	}
	if last := w.crowding.Load(); last != nil && last.Full == (used > quota) && w.clock.now() < w.explainedAt+every {
		return nil
	}
	holder, err := result(w.term, func(tx *kv.Tx) string { return fence.FloorHolder(tx, state.Map) })
	if err != nil {
		return err
	}
	bytes, largest := w.measure(), oldVersions
	for u := range bytes {
		if bytes[u] > bytes[largest] {
			largest = u
		}
	}
	effect := "short of room"
	if used > quota {
		effect = "full, so jobs are refused"
	} else if w.needsRoomOfPast() {
		effect += ", so the past is given up"
	}
	size := func(n int64) string { return humanize.IBytes(uint64(n)) }
	problem := fmt.Sprintf("the catalog is %s: it holds %s of %s, and %s of that is %s", effect, size(used), size(quota), size(bytes[largest]), largest)
	if largest == oldVersions && holder != "" {
		problem += ", which " + holder + " keeps"
	}
	w.explainedAt = w.clock.now()
	w.crowding.Store(&metarpc.Crowding{Full: used > quota, Problem: problem})
	return nil
}

// shortenLog bounds etcd's log by its size. etcd lets go of segments only at a snapshot, which it takes after 10,000
// entries however long they are.
func (s *session) shortenLog(ctx context.Context) {
	const mostSegments = 8 // it keeps five in any case
	var last string
	for wait.Sleep(ctx, time.Second) {
		segments, _ := filepath.Glob(filepath.Join(s.etcd.Cfg.WALDir(), "*.wal"))
		if n := len(segments); n > mostSegments && segments[n-1] != last {
			last = segments[n-1]
			s.etcd.ForceSnapshot()
		}
	}
}
