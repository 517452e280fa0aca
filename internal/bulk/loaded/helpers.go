package loaded

import (
	"context"
	"slices"
	"sync"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// The marks of a night's files would take its coordinator's core for longer than a fleet needs for the rows. So other nodes
// write them, a share each, and send back the marks that they have met. The coordinator still judges those.

// Helpers are the nodes that enter the files of one job.
type Helpers struct {
	// AtOnce is 0 if there are none.
	AtOnce int
	// Enter has one of them call EnterShare. After a failure the caller does that itself.
	Enter func(context.Context, Share) ([]Met, error)
}

// Share is some of a job's Loads.
type Share struct {
	Table schema.TableID
	By    stamp
	Loads []Load
	// These are as in the job's writer.
	Dry, Seeks, SeeksFormer, KeysNotice bool
}

// Met has the marks that were under one of a Share's digests.
type Met struct {
	// Place is the probe's.
	Place int32
	Marks []mark
}

func filesInAShare() int {
	if testhook.On("small-ledger-shares") {
		return 2
	}
	return 4096
}

// EnterShare may be repeated. The job's own record must have been written.
func (l Ledger) EnterShare(ctx context.Context, s Share) (found []Met, _ error) {
	w := writer{
		Ledger: l.of(s.Table), job: catalog.Job{ID: s.By.Job, Epoch: s.By.Epoch}, hasEnded: l.endedBefore(s.By.Job), begun: true,
		dry: s.Dry, seeksFormer: s.SeeksFormer, keysNotice: s.KeysNotice,
	}
	var mu sync.Mutex
	if s.Seeks {
		w.met = func(_ context.Context, probes []probe, marks [][]mark) error {
			mu.Lock()
			defer mu.Unlock()
			for i, p := range probes {
				if len(marks[i]) > 0 {
					found = append(found, Met{p.place, marks[i]})
				}
			}
			return nil
		}
	}
	err := w.flush(ctx, w.gatherShare(s))
	return found, err
}

// gatherShare gives the same probes on every node.
func (w *writer) gatherShare(s Share) (gathered batch) {
	for _, load := range s.Loads {
		w.gather(&gathered, &entry{Load: load, by: s.By, keysNotice: s.KeysNotice})
	}
	return gathered
}

// writeShared is write, with the help of other nodes. All of the Loads must be the job's own.
func (w *writer) writeShared(ctx context.Context, produce func(add func(stamp, Load) error) error) error {
	w.hasEnded = w.endedBefore(w.job.ID)
	if err := w.flush(ctx, batch{}); err != nil {
		return err
	}
	group, ctx := goroutines.NewGroup(ctx)
	group.SetLimit(w.Helpers.AtOnce)
	var loads []Load
	files := 0
	send := func() {
		s := Share{w.Table, Attempt{Job: w.job}.stamp(), loads, w.dry, w.met != nil, w.seeksFormer, w.keysNotice}
		group.Go(func() error { return w.enterElsewhere(ctx, s) })
		loads, files = nil, 0
	}
	err := produce(func(_ stamp, load Load) error {
		for part := range slices.Chunk(load.Files, filesInALoad) {
			load.Files = part
			if loads, files = append(loads, load), files+len(part); files >= filesInAShare() {
				send()
			}
		}
		return ctx.Err()
	})
	if err == nil && files > 0 {
		send()
	}
	if failure := group.Wait(); failure != nil {
		return failure
	}
	return err
}

func (w *writer) enterElsewhere(ctx context.Context, s Share) error {
	defer w.progressed()
	found, err := w.Helpers.Enter(ctx, s)
	if err != nil {
		found, err = w.EnterShare(ctx, s)
	}
	if err != nil || len(found) == 0 {
		return err
	}
	all := w.gatherShare(s).probes
	probes, marks := make([]probe, len(found)), make([][]mark, len(found))
	for i, met := range found {
		probes[i], marks[i] = all[met.Place], met.Marks
	}
	return w.met(ctx, probes, marks)
}

// WantsHelpers reports whether so many files are worth them.
func WantsHelpers(files int) bool { return files > filesInAShare() }
