package feed

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// position is a snapshot of a feed's table.
type position struct {
	Table schema.TableID
	At    mvcc.Timestamp
	// Settled is as in shard.Since.
	Settled mvcc.Timestamp
	// Time is one at which AS OF reads the snapshot, in Unix microseconds.
	Time int64
}

// progress is what the catalog knows of a feed. A backup leaves it out, since its timestamps mean nothing elsewhere.
type progress struct {
	// Attempt rises whenever the feed's work begins anew, on any node. Only the latest may write the record.
	Attempt uint64
	// Decided counts the steps whose files are settled. Together they give the table as of Last, or with Whole nothing yet.
	Decided uint64
	Last    position
	Whole   bool `cbor:",omitempty"`
	// HeedsMigrations is set for one step of a feed that ignores them, if it cannot write the snapshot before a rewrite.
	HeedsMigrations bool `cbor:",omitempty"`
	// Unmarked are the files of the last of those, until it is known to have its marker.
	Unmarked []export.Part `cbor:",omitempty"`
	// Marked is the last step that is known to.
	Marked Step
	// Draft is how far the next step has come, if that is a long one.
	Draft *draft `cbor:",omitempty"`
	// Doubts are the steps that may yet get a file which does not count.
	Doubts []doubt `cbor:",omitempty"`
	// Failure says why the feed can never go on.
	Failure string `cbor:",omitempty"`
}

// Step is one that readers can see.
type Step struct {
	Number uint64
	// Time is that of its snapshot, in Unix microseconds, or 0 if that is not known.
	Time int64
}

// draft has the files of the shards that are done.
type draft struct {
	To    position
	Parts map[int]export.Part
}

type doubt struct {
	Step  uint64
	Since time.Time
}

// A doubt is given up once it is so old, or there are so many later ones.
const doubtLife, mostDoubts = 24 * time.Hour, 256

// withDoubt leaves p as it is.
func (p progress) withDoubt(step uint64) progress {
	others := slices.DeleteFunc(slices.Clone(p.Doubts), func(d doubt) bool { return d.Step == step || time.Since(d.Since) > doubtLife })
	p.Doubts = append(others[max(len(others)+1-mostDoubts, 0):], doubt{step, time.Now()})
	return p
}

func progressKey(task tasks.Task) string { return task.Key("progress") }

// put also holds the past that the feed needs from now on. It is TooOld if that has gone.
func (p progress) put(tx *kv.Tx, task tasks.Task) error {
	tx.Put(progressKey(task), p)
	if p.Failure != "" {
		past.UnpinFeed(tx, task.ID)
		return nil
	}
	return past.PinFeed(tx, task.ID, p.Last.Table, p.Last.At)
}

// LastStep returns a feed's latest, whose Number is 0 before the first.
func (s *Service) LastStep(ctx context.Context, task tasks.Task) (Step, error) {
	var p progress
	err := s.Catalog.ReadTasks(ctx, func(tx *kv.Tx) error {
		tx.Get(progressKey(task), &p)
		return nil
	})
	return p.Marked, err
}

// open begins an attempt. No write of an earlier one can follow it.
func (r *running) open(ctx context.Context) error {
	return r.run.Update(ctx, func(tx *kv.Tx) error {
		var p progress
		if !tx.Get(progressKey(r.run.Task), &p) {
			p.Failure = "it was restored from a backup, which does not have the table's past"
		}
		if len(p.Unmarked) > 0 { // its marker may be half written
			p = p.withDoubt(p.Decided)
		}
		if p.Attempt++; p.Attempt > 1 {
			p = p.withDoubt(p.Decided + 1)
		}
		r.saved = p
		tx.Put(progressKey(r.run.Task), p)
		return nil
	})
}

// save replaces the record. After an error nobody knows what that holds, so the attempt must end.
func (r *running) save(ctx context.Context, next progress) error {
	err := r.run.Update(ctx, func(tx *kv.Tx) error {
		var stored progress
		if tx.Get(progressKey(r.run.Task), &stored); stored.Attempt != next.Attempt {
			return fault.New(fault.Fenced, "the changefeed has begun another attempt")
		}
		if next.Last == stored.Last && next.Failure == "" { // which needs no past
			tx.Put(progressKey(r.run.Task), next)
			return nil
		}
		return next.put(tx, r.run.Task)
	})
	if err == nil {
		r.saved = next
	}
	return err
}
