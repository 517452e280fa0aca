package packed

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// Eraser takes entries out of their runs, and rewrites each page once. Its zero value is ready.
type Eraser struct {
	pages map[string]*erasure // by stored key
	runs  map[runID]*Run
	err   error
}

type erasure struct {
	// encoded is nil for a page of one entry, which may be huge.
	encoded []byte
	// gone includes what the page's mask has. That is stored under maskKey, if there is one, and goes with the old page.
	gone    mask
	maskKey []byte
}

// Erase notes the packed entry that it is at. All calls must see the store at one moment.
func (e *Eraser) Erase(it *Iter) {
	p := it.sources[0].place
	e.notePage(p).gone.add(p.kept[p.at])
	e.runs[p.lane[p.run].id].Erased++
}

// notePage has a place's page rewritten.
func (e *Eraser) notePage(p *place) *erasure {
	if e.pages == nil {
		e.pages, e.runs = map[string]*erasure{}, map[runID]*Run{}
	}
	run := *p.lane[p.run]
	key := string(run.id.appendKey(nil, kindPage, p.bound))
	if e.pages[key] == nil {
		e.pages[key] = &erasure{gone: p.mask}
		if p.mask != (mask{}) {
			e.pages[key].maskKey = run.id.appendKey(nil, kindMask, p.bound)
		}
		if p.page.StoredLen() > 1 { // a page whose mask leaves one entry may have to keep it
			e.pages[key].encoded = bytes.Clone(p.stored())
			e.err = cmp.Or(e.err, p.err)
		}
	}
	if e.runs[run.id] == nil {
		e.runs[run.id] = &run
	}
	return e.pages[key]
}

// Write adds the changes to a batch, and returns the runs as they will then be.
func (e *Eraser) Write(batch *pebble.Batch) ([]*Run, error) {
	if e.err != nil {
		return nil, e.err
	}
	page, rest := new(pages.Page), pages.NewBuilder(columns.Layout{})
	for _, key := range slices.Sorted(maps.Keys(e.pages)) {
		encoded, err := e.pages[key].rewrite(page, rest)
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
	for _, run := range e.runs {
		key, value, err := run.head()
		if err = errors.Join(err, batch.Set(key, value, nil)); err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Values(e.runs)), nil
}

// rewrite returns nil if no entry is left. It uses the memory of page and rest.
func (e *erasure) rewrite(page *pages.Page, rest *pages.Builder) ([]byte, error) {
	if e.encoded == nil {
		return nil, nil
	}
	if err := page.Open(e.encoded); err != nil {
		return nil, err
	}
	rest.SetLayout(page.Layout())
	for i := range page.Len() {
		payload, err := page.Payload(i)
		if err != nil {
			return nil, err
		}
		if !e.gone.has(uint32(i)) {
			rest.Add(page.Key(i), payload)
		}
	}
	if rest.Len() == 0 {
		return nil, nil
	}
	return rest.Finish(nil), nil
}
