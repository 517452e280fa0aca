package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/source"
)

// known spares the history most questions about the files that every poll meets. It forgets, so it stays small.
type known struct {
	// These have hashes of editions by hashes of URLs.
	recent, older map[uint64]uint64
	since         time.Time
}

const mostKnown, knownFor = hurriedPages * pageSize, 20 * time.Second

func (k *known) has(o source.Object) bool {
	url := xxh3.HashString(o.URL)
	return time.Since(k.since) < 2*knownFor && cmp.Or(k.recent[url], k.older[url]) == xxh3.HashString(edition(o))
}

func (k *known) add(o source.Object, now time.Time) {
	if age := now.Sub(k.since); len(k.recent) >= mostKnown || age > knownFor {
		k.older, k.recent, k.since = k.recent, map[uint64]uint64{}, now
		if age > 2*knownFor {
			k.older = nil
		}
	}
	k.recent[xxh3.HashString(o.URL)] = xxh3.HashString(edition(o))
}

// see reads first, so that a page with no news takes no turn at writing.
func (o *owner) see(ctx context.Context, objects []source.Object, backlog bool) (isNew map[string]bool, _ error) {
	if len(objects) == 0 {
		return nil, nil
	}
	isNew = map[string]bool{}
	var news []source.Object
	err := o.history.view(ctx, func(s *sheet) error {
		files, err := s.files(ctx, urlsOf(objects))
		for i, f := range files {
			if edition(f.Object) != edition(objects[i]) {
				news, isNew[f.Object.URL] = append(news, objects[i]), f.State == ""
			}
		}
		return err
	})
	if err != nil || len(news) == 0 {
		return nil, err
	}
	slices.SortFunc(news, func(a, b source.Object) int {
		return cmp.Or(cmp.Compare(a.Modified, b.Modified), cmp.Compare(a.URL, b.URL))
	})
	news = slices.CompactFunc(news, func(a, b source.Object) bool { return a.URL == b.URL })
	defer wait.Nudge(o.found)
	return isNew, o.update(ctx, func(s *sheet) error {
		s.slotFor = o.slotter(backlog)
		return s.edit(ctx, urlsOf(news), func(i int, f *File) { f.see(news[i], time.Now()) })
	})
}

func urlsOf(objects []source.Object) []string {
	urls := make([]string, len(objects))
	for i, o := range objects {
		urls[i] = o.URL
	}
	return urls
}

func placesName(pattern string) []byte { return named(kindPlaces, pattern) }

func (o *owner) restore(ctx context.Context, pattern string) (encoded []byte, _ error) {
	err := o.history.view(ctx, func(s *sheet) error {
		stored, err := get[[]byte](ctx, s, [][]byte{placesName(pattern)})
		encoded = stored[0]
		return err
	})
	return encoded, err
}

func (o *owner) save(ctx context.Context, pattern string, encoded []byte) error {
	return o.update(ctx, func(s *sheet) error { return s.put(placesName(pattern), encoded) })
}

// keepSaving spares the next owner a first sweep. A folder that each poll reads whole needs none of that.
func (p *poller) keepSaving(ctx context.Context) error {
	var saved []byte
	for pause := time.Second; wait.Sleep(ctx, pause); pause = min(2*pause, saveEvery) {
		p.mu.Lock()
		kept := p.places
		if p.sweepsAll() && p.Pages <= sweptPages {
			kept = places{Cursors: newCursors(""), Pages: p.Pages}
		}
		encoded, err := wire.Marshal(kept)
		p.mu.Unlock()
		if err == nil && !bytes.Equal(encoded, saved) {
			err = p.save(ctx, p.pattern, encoded)
		}
		if saved = encoded; err != nil {
			return err
		}
	}
	return ctx.Err()
}
