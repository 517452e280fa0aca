package feed

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/source"
)

// localMarker is in a feed's folder below the file root. A node that lacks it has another folder under the same path.
const localMarker = "_changefeed"

// takeFolder refuses one that is not empty.
func takeFolder(ctx context.Context, place source.Place, spec Spec) error {
	names, err := place.List(ctx, "")
	if err != nil {
		return err
	}
	for _, name := range names {
		if name != localMarker {
			return fault.New(fault.BadInput, "a changefeed needs an empty folder, but %s exists", place.URL(name))
		}
	}
	if source.IsRemote(spec.URL) {
		return nil
	}
	return place.Create(ctx, localMarker, nil)
}

func (r *running) checkFolder(ctx context.Context) error {
	place, err := r.placeAt(r.spec.URL)
	if err != nil || source.IsRemote(r.spec.URL) {
		return err
	}
	marker, _, err := place.Open(ctx, localMarker)
	if fault.Is(err, fault.NotFound) {
		return fault.New(fault.BadInput, "%w: all nodes must share the folder. If they do, put an empty file there", err)
	} else if err != nil {
		return err
	}
	return marker.Close()
}

// checkWritten comes before a step is decided. Each feed writes first and looks second, so of two clusters that use one
// folder at least one sees the other.
func (r *running) checkWritten(ctx context.Context, place source.Place, parts []export.Part) error {
	present, err := place.Sizes(ctx, "")
	if err != nil {
		return err
	}
	for name := range present {
		if _, own := r.spec.Files.AttemptOf(name); name == source.SuccessMarker || !own && source.IsExported(name) {
			return fault.New(fault.BadInput, "%s is not this changefeed's, which waits until it is gone", place.URL(name))
		}
	}
	for name, size := range r.spec.Files.Files(parts) {
		if stored, found := present[name]; !found || stored != size {
			return fault.New(fault.BadInput, "%s was written, but is missing or has changed: all nodes must share the folder", place.URL(name))
		}
	}
	return nil
}

// markGrace is how long a step that has been decided may hold up a PAUSE, so that its marker does not arrive after that.
const markGrace = 5 * time.Second

// mark gives the last step its marker, unless it is known to have it.
func (r *running) mark(running context.Context) error {
	next := r.saved
	if len(next.Unmarked) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(running))
	defer cancel()
	defer context.AfterFunc(running, func() { time.AfterFunc(markGrace, cancel) })()
	place, err := r.placeAt(r.spec.stepURL(next.Decided))
	if err != nil {
		return err
	}
	testhook.Wait(running, "before-feed-marker")
	// By the time that a lost owner gets here, the folder may even have been emptied and given to another feed.
	if err := source.CreateExportList(ctx, place, r.spec.Files.Files(next.Unmarked)); err != nil {
		return err
	}
	testhook.Wait(running, "after-feed-marker")
	next.Unmarked, next.Marked = nil, Step{next.Decided, next.Last.Time}
	return r.save(ctx, next)
}

// firstSweeps is the time between those of a new doubt. It grows with the doubt's age.
const firstSweeps = 5 * time.Second

// sweep removes the files that do not count from the steps in doubt. No step waits for that to succeed.
func (r *running) sweep(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstSweeps/2)
	defer cancel()
	sweptAt := map[uint64]time.Time{}
	for _, d := range slices.Backward(r.saved.Doubts) {
		age := time.Since(d.Since)
		sweptAt[d.Step] = r.sweptAt[d.Step]
		if age > doubtLife || time.Since(r.sweptAt[d.Step]) < max(firstSweeps, age/20) || ctx.Err() != nil {
			continue
		}
		if err := r.sweepStep(ctx, d.Step); ctx.Err() == nil {
			if sweptAt[d.Step] = time.Now(); err != nil {
				slog.Warn("cannot remove the files that a changefeed's step does not count", "task", r.run.Task.String(), "error", err)
			}
		}
	}
	r.sweptAt = sweptAt
}

// sweepStep removes only files that no attempt can make count, so an owner that has been replaced may still call it.
func (r *running) sweepStep(ctx context.Context, step uint64) error {
	place, err := r.placeAt(r.spec.stepURL(step))
	if err != nil {
		return err
	}
	var kept map[string]int64
	decided := step <= r.saved.Decided
	if decided {
		if kept, err = source.ReadExportList(ctx, place); fault.Is(err, fault.NotFound) || err == nil && len(kept) == 0 {
			return nil // a reader has carried the step off
		} else if err != nil {
			return err
		}
	} else if r.saved.Draft != nil {
		kept = r.spec.Files.Files(slices.Collect(maps.Values(r.saved.Draft.Parts)))
	}
	return source.RemoveFiles(ctx, place, "", func(name string) bool {
		_, counts := kept[name]
		attempt, own := r.spec.Files.AttemptOf(name)
		halfMarker := decided && strings.HasPrefix(name, "."+source.SuccessMarker)
		return halfMarker || own && !counts && (decided || attempt < r.saved.Attempt)
	})
}

func (r *running) placeAt(url string) (source.Place, error) {
	return r.Sources.Under(r.spec.Files.Profile).Place(url)
}
