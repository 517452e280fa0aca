package pipeline

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
)

// A table's ledger knows a file under any name, but goes with a TRUNCATE or a swap. So the history has the contents too.
// It need only be complete for earlier tables: of two files on their way to one table, the ledger refuses the second.

// vouch runs wherever a file's import does.
func (s *Service) vouch(ctx context.Context, job catalog.Job, in imports.Contents) error {
	if !in.Once && !in.Listed {
		return nil
	}
	t := tasks.Task{ID: job.Access.Task.ID}
	var pending receipts
	h, isOwn := s.histories.Load(t.ID)
	// A batch with no record ends if its table is replaced, and the sender enters all receipts before it sends one to the next.
	// A job goes on to the next by itself.
	if job.ID != 0 || !isOwn {
		err := s.imports.Catalog.ReadTasks(ctx, func(tx *kv.Tx) (err error) {
			t, err = tasks.Standing(tx, job.Access.Task.ID)
			h, pending = history{s.imports.Txns, findHistory(tx, t)}, readReceipts(tx, t)
			return err
		})
		if err != nil {
			return err
		}
	}
	var own note
	if err := wire.Unmarshal(job.Receipt.Note, &own); err != nil {
		return err
	}
	return h.(history).insist(ctx, func(sh *sheet) error {
		claims, err := get[[]claim](ctx, sh, contentNames(kindListed, in.Digests))
		if err == nil && in.Once {
			err = sh.refuseLoaded(ctx, in.Digests, slices.Concat(claims...), pending)
		}
		if err != nil || !in.Listed {
			return err
		}
		return sh.claim(ctx, in.Digests, claims, claim{URL: own.URL, Number: own.Number, Edition: own.Edition})
	})
}

// claim says that one load of a manifest has a content. It is written before that load is published, and counts from then on.
type claim struct {
	_       struct{} `cbor:",toarray"`
	URL     string
	Number  int
	Edition string
}

// isMetBy errs towards yes once the manifest has been loaded again by name.
func (c claim) isMetBy(l Load) bool {
	return l.Number > c.Number || l.Number == c.Number && l.Edition == c.Edition
}

func contentNames(kind byte, contents []loaded.Digest) (names [][]byte) {
	for _, content := range contents {
		names = append(names, contentName(kind, content))
	}
	return names
}

// claim adds one to the earlier claims of each content. It leaves the summary alone, and so is in no other change's way.
func (s *sheet) claim(ctx context.Context, contents []loaded.Digest, earlier [][]claim, own claim) error {
	for i, content := range contents {
		if slices.Contains(earlier[i], own) {
			continue
		} else if err := s.put(contentName(kindListed, content), append(earlier[i], own)); err != nil {
			return err
		}
	}
	return s.tx.Commit(ctx)
}

func (s *sheet) refuseLoaded(ctx context.Context, contents []loaded.Digest, claims []claim, pending receipts) error {
	refuse := func(url string) error {
		return fault.New(fault.BadInput, "the pipeline has already loaded this content, as %s. "+
			"RETRY PIPELINE with FILE loads it again, once none of those rows is left", url)
	}
	for url, load := range pending {
		if slices.Contains(contents, load.Known.Content) {
			return refuse(url)
		}
	}
	urls, err := get[string](ctx, s, contentNames(kindContent, contents))
	if i := slices.IndexFunc(urls, func(url string) bool { return url != "" }); i >= 0 {
		return refuse(urls[i])
	} else if err != nil || len(claims) == 0 {
		return err
	}
	claims, urls = slices.Compact(claims), nil
	for _, c := range claims {
		urls = append(urls, c.URL)
	}
	manifests, err := s.files(ctx, urls)
	for i, c := range claims {
		if err == nil && (c.isMetBy(manifests[i].Load) || c.isMetBy(pending[c.URL])) {
			return refuse("part of " + c.URL)
		}
	}
	return err
}

func (o *owner) enterReceipts(ctx context.Context) error {
	_, pending, _, err := o.open(ctx, o.run.Task)
	if err != nil {
		return err
	}
	return o.update(ctx, func(s *sheet) error { return pending.enter(ctx, s) })
}
