package pipeline

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/data/schema"
)

// A ledger refuses a pipeline's file that shares a run of rows with a loaded one, even after a DELETE.
// The history does the same for the files of earlier tables. The table's own are left to its ledger, which knows of undos.

// original is a loaded file that has some run.
type original struct {
	_     struct{} `cbor:",toarray"`
	URL   string
	Table schema.TableID
}

// runsOf has none under on_duplicate, where files are meant to repeat rows.
func runsOf(in imports.Contents) (runs []trait) {
	if in.ResolvesDuplicates {
		return nil
	}
	for _, file := range in.Files {
		for _, run := range file.Runs.Digests() {
			runs = append(runs, trait{digest: run})
		}
	}
	return runs
}

func (s *sheet) refuseEditions(ctx context.Context, runs []trait, into *schema.Table, pending receipts) error {
	if len(runs) == 0 {
		return nil
	}
	originals, err := get[original](ctx, s, contentNames(kindRun, runs))
	if err != nil {
		return err
	}
	for url, load := range pending {
		if slices.ContainsFunc(runs, func(t trait) bool { return slices.Contains(load.Known.Runs.Digests(), t.digest) }) {
			originals = append(originals, original{URL: url, Table: load.Table})
		}
	}
	claims, err := s.metClaims(ctx, runs, pending)
	for _, c := range claims {
		originals = append(originals, original{URL: "part of " + c.URL, Table: c.Table})
	}
	for _, o := range originals {
		if o.URL != "" && o.Table != into.ID && !slices.Contains(into.Lineage.FormerIDs, o.Table) {
			return fault.New(fault.BadInput, "the file has rows that the pipeline has already loaded, as %s, before its table was emptied or replaced. "+
				"Put only new rows into new files, or load this one whole by RETRY PIPELINE with FILE", o.URL)
		}
	}
	return err
}
