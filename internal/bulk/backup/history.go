package backup

import (
	"context"
	"slices"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
)

const labelsPerFrame, sourcesPerFrame, filesPerFrame = 256, 1 << 20, 4096

// History is what a table remembers of the files that it has loaded.
type History struct {
	Summary loaded.Summary `cbor:",omitzero"`
	// HasLoads is set since 0.8.0. Entries then has a list of loaded.Load in each frame, and otherwise of loaded.Entry.
	HasLoads bool `cbor:",omitempty" since:"7"`
	Entries  File `cbor:",omitzero"`
	// Earlier are files of this backup or of earlier ones, which Entries adds to.
	Earlier []File `cbor:",omitempty"`
}

func (h History) files() []File { return withFile(h.Earlier, h.Entries) }

func (t Table) labelFiles() []File { return withFile(t.EarlierLabels, t.Labels) }

func withFile(files []File, last File) []File {
	if last == (File{}) {
		return files
	}
	return append(slices.Clip(files), last)
}

// IsEmpty reports whether the table has loaded nothing, and knows that.
func (h History) IsEmpty() bool { return h.Summary == loaded.Summary{} && len(h.files()) == 0 }

// FollowLoads makes t's labels and history add to those of an earlier record.
func (t *Table) FollowLoads(earlier Table) {
	t.EarlierLabels, t.History.Earlier = earlier.labelFiles(), slices.Concat(earlier.History.files(), t.History.Earlier)
}

// CheckLoads reads the files of its labels and its history, and keeps nothing.
func (t Table) CheckLoads(ctx context.Context, place source.Place, moved func()) error {
	for _, file := range slices.Concat(t.labelFiles(), t.History.files()) {
		if err := file.Check(ctx, place); err != nil {
			return err
		}
		moved()
	}
	return nil
}

// WriteLabels stores the jobs that a table's labels attach to, as export passes them to add.
func (w *Writer) WriteLabels(ctx context.Context, export func(add func(fence.Job) error) error) (File, error) {
	return w.writeFrames(ctx, "labels", func() error {
		var jobs []fence.Job
		var sources int
		flush := func() error {
			err := w.addEncoded(jobs)
			jobs, sources = jobs[:0], 0
			return err
		}
		err := export(func(job fence.Job) error {
			if jobs, sources = append(jobs, job), sources+len(job.Source); len(jobs) < labelsPerFrame && sources < sourcesPerFrame {
				return nil
			}
			return flush()
		})
		if err != nil || len(jobs) == 0 {
			return err
		}
		return flush()
	})
}

// WriteHistory stores the Loads that export passes to add. A ledger only grows, so it may take many files.
func (w *Writer) WriteHistory(ctx context.Context, export func(add func(loaded.Load) error) (loaded.Summary, error)) (h History, err error) {
	h.HasLoads = true
	h.Entries, err = w.writeFrames(ctx, "history", func() (err error) {
		var loads []loaded.Load
		var files int
		flush := func() error {
			if w.frames.spool.Size() >= historyPerFile() {
				full, err := w.putFrames(ctx, "history")
				if err != nil {
					return err
				}
				h.Earlier = append(h.Earlier, full)
			}
			err := w.addEncoded(loads)
			loads, files = loads[:0], 0
			return err
		}
		h.Summary, err = export(func(load loaded.Load) error {
			if loads, files = append(loads, load), files+len(load.Files); files < filesPerFrame {
				return nil
			}
			return flush()
		})
		if err != nil || len(loads) == 0 {
			return err
		}
		return flush()
	})
	return h, err
}

func historyPerFile() int64 {
	if testhook.On("short-history-files") {
		return 1
	}
	return 128 << 20
}

func (w *Writer) addEncoded(list any) error {
	frame, err := wire.Marshal(list)
	if err != nil {
		return err
	}
	return w.frames.add(frame)
}

// ReadLabels visits what WriteLabels stored, in the same groups each time. Each fits into one write to the catalog.
func (t Table) ReadLabels(ctx context.Context, place source.Place, visit func([]fence.Job) error) error {
	var inHalves func(jobs []fence.Job) error
	inHalves = func(jobs []fence.Job) error {
		encoded, err := wire.Marshal(jobs)
		if err != nil {
			return err
		} else if len(encoded) <= kv.MaxWrite/2 || len(jobs) == 1 {
			return visit(jobs)
		}
		if err := inHalves(jobs[:len(jobs)/2]); err != nil {
			return err
		}
		return inHalves(jobs[len(jobs)/2:])
	}
	return readLists(ctx, place, t.labelFiles(), inHalves)
}

// Read visits what WriteHistory stored, or the like of an earlier release, for the table that is restored.
func (h History) Read(ctx context.Context, place source.Place, t *schema.Table, visit func(loaded.Load) error) (loaded.Summary, error) {
	if h.HasLoads {
		return h.Summary, readEach(ctx, place, h.files(), visit)
	}
	converter := loaded.NewConverter(t, visit)
	if err := readEach(ctx, place, h.files(), converter.Add); err != nil {
		return loaded.Summary{}, err
	}
	return converter.Finish(h.Summary)
}

func readEach[T any](ctx context.Context, place source.Place, files []File, visit func(T) error) error {
	return readLists(ctx, place, files, func(list []T) (err error) {
		for i := 0; i < len(list) && err == nil; i++ {
			err = visit(list[i])
		}
		return err
	})
}

func readLists[T any](ctx context.Context, place source.Place, files []File, visit func([]T) error) (err error) {
	for i := 0; i < len(files) && err == nil; i++ {
		err = files[i].Read(ctx, place, func(frame []byte) error {
			var list []T
			if wire.Unmarshal(frame, &list) != nil {
				return damaged(place, files[i].Name, "cannot be decoded")
			}
			return visit(list)
		})
	}
	return err
}
