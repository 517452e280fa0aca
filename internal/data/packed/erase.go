package packed

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// Eraser takes entries out of their runs, and rewrites or masks each page once. Its zero value is ready.
type Eraser struct {
	// MaskFrom, unless 0, is the entries from which an Intact run keeps its pages, and is masked as of Now. A rewritten
	// page would have Pebble compact the run's file, and all others that the page's flush spans.
	MaskFrom, Now int64

	masks map[string]*mask    // by stored key
	pages map[string]*erasure // by stored key
	runs  map[runID]*Run
	err   error
	// readsBack has each page compared by digest. That takes 1.8 times as long, so collection, which holds up its
	// shard's writes, compares only the count.
	readsBack bool
}

type erasure struct {
	// encoded is nil for a page of one entry, which may be huge.
	encoded []byte
	stored  int
	// gone includes what the page's mask has. That is stored under maskKey, if there is one, and goes with the old page.
	gone    mask
	maskKey []byte
}

// Erase notes the packed entry that it is at. All calls must see the store at one moment.
func (e *Eraser) Erase(it *Iter) {
	p := it.sources[0].place
	if run := p.lane[p.run]; e.keepsPages(run) {
		key := string(run.id.appendMaskKey(nil, kindMask, p.bound))
		e.noteRun(run).addMasked(1, uint64(p.storedSize/p.page.StoredLen()), e.Now)
		e.masks[key] = cmp.Or(e.masks[key], new(p.mask))
		e.masks[key].add(p.kept[p.at])
		return
	}
	e.notePage(p).gone.add(p.kept[p.at])
	run := e.runs[p.lane[p.run].id]
	if !run.HasStaleKeys() {
		run.StaleSince = e.Now
	}
	run.Erased++
}

func (e *Eraser) keepsPages(run *Run) bool {
	return e.MaskFrom > 0 && run.Entries >= e.MaskFrom && run.Intact()
}

// noteRun returns the run as it will be.
func (e *Eraser) noteRun(run *Run) *Run {
	if e.runs == nil {
		e.pages, e.masks, e.runs = map[string]*erasure{}, map[string]*mask{}, map[runID]*Run{}
	}
	if e.runs[run.id] == nil {
		e.runs[run.id] = new(*run)
	}
	return e.runs[run.id]
}

// notePage has a place's page rewritten.
func (e *Eraser) notePage(p *place) *erasure {
	run := e.noteRun(p.lane[p.run])
	key := string(run.id.appendKey(nil, kindPage, p.bound))
	if e.pages[key] == nil {
		e.pages[key] = &erasure{stored: p.page.StoredLen(), gone: p.mask}
		if p.mask != (mask{}) {
			e.pages[key].maskKey = run.id.appendMaskKey(nil, kindMask, p.bound)
		}
		if p.page.StoredLen() > 1 { // a page whose mask leaves one entry may have to keep it
			e.pages[key].encoded = bytes.Clone(p.stored())
			e.err = cmp.Or(e.err, p.err)
		}
	}
	return e.pages[key]
}

// Write adds the changes to a batch, and returns the runs as they will then be.
func (e *Eraser) Write(batch *pebble.Batch) ([]*Run, error) {
	if e.err != nil {
		return nil, e.err
	}
	rewriter := pageRewriter{rest: pages.NewBuilder(columns.Layout{}), readsBack: e.readsBack}
	for _, key := range slices.Sorted(maps.Keys(e.pages)) {
		encoded, err := rewriter.rewrite(e.pages[key])
		switch {
		case err != nil:
		case encoded == nil:
			err = batch.Delete([]byte(key), nil)
		default:
			err = batch.Set([]byte(key), encoded, nil)
		}
		if maskKey := e.pages[key].maskKey; maskKey != nil && err == nil {
			err = batch.Delete(maskKey, nil)
		}
		if err != nil {
			return nil, err
		}
	}
	for key, gone := range e.masks {
		if err := batch.Set([]byte(key), gone.encoded(), nil); err != nil {
			return nil, err
		}
	}
	for _, run := range e.runs {
		changed := run.head
		if e.keepsPages(run) {
			changed = run.masksRecord
		}
		key, value, err := changed()
		if err = errors.Join(err, batch.Set(key, value, nil)); err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Values(e.runs)), nil
}

// pageRewriter has the memory for one page after another.
type pageRewriter struct {
	page     pages.Page
	rest     *pages.Builder
	unpacker pages.Unpacker
	versions []int64
	kept     []uint32
	digester digester

	readsBack bool
}

// rewrite returns the page without the entries that are gone, or nil if none is left. It fails unless the new page has
// as many as should stay and, if it reads back, the same ones.
func (w *pageRewriter) rewrite(e *erasure) ([]byte, error) {
	if e.encoded == nil {
		if e.stored != 1 || !e.gone.has(0) {
			return nil, errUnlike
		}
		return nil, nil
	}
	rewritten, err := w.without(e)
	if err != nil {
		return nil, err
	}
	left := 0
	if rewritten != nil {
		left = pages.LenOf(rewritten)
	}
	if left != e.stored-e.gone.count() {
		return nil, errUnlike
	}
	if !w.readsBack {
		return rewritten, nil
	}
	want, wantErr := w.digest(e.encoded, &e.gone)
	got, gotErr := w.digest(rewritten, new(mask))
	if err = errors.Join(wantErr, gotErr); err == nil && got != want {
		err = errUnlike
	}
	return rewritten, err
}

var errUnlike = fault.New(fault.Internal, "a page is kept, since its copy would not have the entries that should stay")

func (w *pageRewriter) without(e *erasure) (_ []byte, err error) {
	if err := w.page.Open(e.encoded); err != nil {
		return nil, err
	}
	w.versions, err = w.unpacker.Versions(w.versions[:0], e.encoded)
	if err != nil {
		return nil, err
	}
	w.rest.SetLayout(w.page.Layout())
	versions := w.versions[:0]
	for i := range w.page.Len() {
		payload, err := w.page.Payload(i)
		if err != nil {
			return nil, err
		}
		if e.gone.has(uint32(i)) {
			continue
		}
		w.rest.Add(w.page.Key(i), payload)
		if len(w.versions) > 0 {
			versions = append(versions, w.versions[i])
		}
	}
	if w.rest.Len() == 0 {
		return nil, nil
	}
	return w.rest.Finish(w.rest.AppendVersions(nil, versions)), nil
}

// digest stands for the entries of a page that are not gone. It reads by column, where without reads by entry.
func (w *pageRewriter) digest(encoded []byte, gone *mask) (_ Digest, err error) {
	if encoded == nil {
		return Digest{}, nil
	}
	layout, _ := pages.LayoutOf(encoded) // the next call reports damage
	w.kept, err = pages.AppendPositions(w.kept[:0], encoded)
	if err == nil {
		w.versions, err = w.unpacker.Versions(w.versions[:0], encoded)
	}
	if err != nil {
		return Digest{}, err
	}
	batch, err := w.unpacker.Unpack(encoded, layout.WithRest(), nil)
	if err != nil {
		return Digest{}, err
	}
	w.kept = slices.DeleteFunc(w.kept, gone.has)
	batch.Keep(w.kept)
	if len(w.versions) > 0 {
		w.versions = columns.KeepValues(w.versions, w.kept)
	}
	w.digester.Digest = Digest{}
	w.digester.add(batch, w.versions)
	return w.digester.Digest, nil
}
