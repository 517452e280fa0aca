package stage

import (
	"context"
	"slices"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// An import waits for an earlier removal only if that may take a stored row which has one of its keys. The workers look
// for those of a draft as they check its keys. Any other load has such rows only if its keys are taken.

// orderRemovals tells the workers of a draft what the pipeline last noted.
func (l *Load) orderRemovals() {
	if l.Plan.Pass == plan.DraftPass {
		l.Order.Removals = l.Removals
	}
}

// maxRestarts bounds how often a load begins again because the rows that had its keys are gone.
const maxRestarts = 8

// outwaitTakers is fault.Fenced if the load begins again, because earlier removals may free all its listed duplicates.
// It is nil if one of those is there to stay.
func (l *Load) outwaitTakers(ctx context.Context) error {
	if len(l.Removals) == 0 || slices.ContainsFunc(l.duplicates.listed, func(d *duplicate) bool { return !d.stored }) {
		return nil
	}
	table := codec.New(l.Plan.Table)
	keys, rows, err := l.rowsWithKeys(ctx, table)
	if err != nil {
		return err
	}
	takers := encode.NewTakers(ctx, table, l.Removals)
	var awaited []mvcc.Timestamp
	for i, row := range rows {
		if !row.Found {
			continue
		}
		taker := takers.Of(keys[i], row.Value)
		if taker == 0 {
			return nil
		}
		awaited = append(awaited, taker)
	}
	if awaited == nil && len(l.Job.Abandoned) >= maxRestarts {
		return nil
	}
	if _, err := l.Contend(ctx, nil, awaited...); err != nil {
		return err
	}
	return l.BeginAgain(ctx, "an earlier statement may have freed its keys")
}

// rowsWithKeys reads the rows that have the listed duplicates now.
func (l *Load) rowsWithKeys(ctx context.Context, table *codec.Table) (rowKeys [][]byte, rows []txn.Item, _ error) {
	tx, err := l.Txns.Begin(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer tx.Rollback()
	var entryKeys [][]byte
	for _, d := range l.duplicates.listed {
		if codec.IndexOf(d.key) == schema.PrimaryID {
			rowKeys = append(rowKeys, d.key)
		} else {
			entryKeys = append(entryKeys, d.key)
		}
	}
	entries, err := tx.BatchGet(ctx, entryKeys)
	if err != nil {
		return nil, nil, err
	}
	for i, entry := range entries {
		if !entry.Found {
			continue
		}
		index, _ := table.Schema.Index(codec.IndexOf(entryKeys[i]))
		key, err := table.RowKeyOf(nil, index, entryKeys[i], entry.Value)
		if err != nil {
			return nil, nil, err
		}
		rowKeys = append(rowKeys, key)
	}
	rows, err = tx.BatchGet(ctx, rowKeys)
	return rowKeys, rows, err
}
