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
	"bulkhead/internal/data/schema"
)

// A table's ledger knows a file under any name, but goes with a TRUNCATE or a swap. So the history has the contents too.
// It need only be complete for earlier tables: of two files on their way to one table, the ledger refuses the second.

// vouch runs wherever a file's import does.
func (s *Service) vouch(ctx context.Context, job catalog.Job, in imports.Contents) error {
	sought, claimed := traitsOf(in)
	runs := runsOf(in)
	if in.Listed {
		claimed = append(claimed, runs...)
	}
	if !in.Once && len(claimed) == 0 {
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
		if in.Once {
			if err := sh.refuseLoaded(ctx, sought, pending); err != nil {
				return err
			} else if err := sh.refuseEditions(ctx, runs, in.Into, pending); err != nil {
				return err
			}
		}
		return sh.claim(ctx, claimed, claim{URL: own.URL, Number: own.Number, Edition: own.Edition, Table: in.Into.ID})
	})
}

// trait is a digest by which a file is known. If that leaves out the values which its folders give, folders spells them.
type trait struct {
	digest  loaded.Digest
	folders string
}

// traitsOf returns all of some files, and those that a receipt will not have.
func traitsOf(in imports.Contents) (all, unreceived []trait) {
	for _, file := range in.Files {
		if all = append(all, trait{digest: file.Identity}); in.Listed {
			unreceived = append(unreceived, trait{digest: file.Identity})
		}
		if bare := (trait{file.Bare, file.FolderValues}); bare.folders != "" {
			all, unreceived = append(all, bare), append(unreceived, bare)
		}
	}
	return all, unreceived
}

// claim says that one load has a content which its receipt lacks. It is written before that load is published, and counts from then on.
type claim struct {
	_       struct{} `cbor:",toarray"`
	URL     string
	Number  int
	Edition string
	// Folders is as in a trait, and Table as in a Load.
	Folders string
	Table   schema.TableID
}

// isMetBy errs towards yes once the file has been loaded again by name.
func (c claim) isMetBy(l Load) bool {
	return l.Number > c.Number || l.Number == c.Number && l.Edition == c.Edition
}

func contentNames(kind byte, traits []trait) (names [][]byte) {
	for _, t := range traits {
		names = append(names, contentName(kind, t.digest))
	}
	return names
}

// claim adds one to the earlier claims of each trait. It leaves the summary alone, and so is in no other change's way.
func (s *sheet) claim(ctx context.Context, traits []trait, own claim) error {
	if len(traits) == 0 {
		return nil
	}
	names := contentNames(kindClaims, traits)
	earlier, err := get[[]claim](ctx, s, names)
	for i := 0; i < len(traits) && err == nil; i++ {
		if own.Folders = traits[i].folders; !slices.Contains(earlier[i], own) {
			err = s.put(names[i], append(earlier[i], own))
		}
	}
	if err != nil {
		return err
	}
	return s.tx.Commit(ctx)
}

// claimsOn returns those whose files have the rows of any of some traits.
func (s *sheet) claimsOn(ctx context.Context, traits []trait) (claims []claim, _ error) {
	all, err := get[[]claim](ctx, s, contentNames(kindClaims, traits))
	for i, t := range traits {
		for _, c := range all[i] {
			if t.folders+c.Folders == "" || loaded.MayGiveSameRows(t.folders, c.Folders) {
				claims = append(claims, c)
			}
		}
	}
	return slices.Compact(claims), err
}

func (s *sheet) refuseLoaded(ctx context.Context, traits []trait, pending receipts) error {
	refuse := func(url string) error {
		return fault.New(fault.BadInput, "the pipeline has already loaded this content, as %s. "+
			"RETRY PIPELINE with FILE loads it again, once none of those rows is left", url)
	}
	for url, load := range pending {
		if slices.ContainsFunc(traits, func(t trait) bool { return t.digest == load.Known.Content }) {
			return refuse(url)
		}
	}
	urls, err := get[string](ctx, s, contentNames(kindContent, traits))
	if i := slices.IndexFunc(urls, func(url string) bool { return url != "" }); i >= 0 {
		return refuse(urls[i])
	} else if err != nil {
		return err
	}
	claims, err := s.metClaims(ctx, traits, pending)
	if len(claims) > 0 {
		return refuse("part of " + claims[0].URL)
	}
	return err
}

// metClaims is claimsOn for the loads that have been published.
func (s *sheet) metClaims(ctx context.Context, traits []trait, pending receipts) (met []claim, _ error) {
	claims, err := s.claimsOn(ctx, traits)
	if err != nil || len(claims) == 0 {
		return nil, err
	}
	var urls []string
	for _, c := range claims {
		urls = append(urls, c.URL)
	}
	claimants, err := s.files(ctx, urls)
	for i, c := range claims {
		if err == nil && (c.isMetBy(claimants[i].Load) || c.isMetBy(pending[c.URL])) {
			met = append(met, c)
		}
	}
	return met, err
}

func (o *owner) enterReceipts(ctx context.Context) error {
	_, pending, _, err := o.open(ctx, o.run.Task)
	if err != nil {
		return err
	}
	return o.update(ctx, func(s *sheet) error { return pending.enter(ctx, s) })
}
