package worker

import (
	"bytes"
	"cmp"
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// A migration that adds constraints scans the stored rows once. The rows of later loads are judged by their builders.

// prove fails if one of the shard's rows breaks an unproven constraint.
func (c *checker) prove() error {
	t := c.req.Table
	if t.Unproven == nil {
		return nil
	}
	table := codec.New(t.AsConstrained())
	for _, constraint := range t.Unproven.Constraints {
		breaking, err := encode.NewBreach(c.ctx, table, constraint)
		if err != nil {
			return err
		}
		scan := store.LocalScan{Snapshot: t.Snapshot(c.req.At), Fields: breaking.Fields(keyColumns(t)), Where: breaking.Constraints()}
		if scan.Lo, scan.Hi = breaking.Span(c.req.Shard); bytes.Compare(scan.Lo, scan.Hi) >= 0 {
			continue
		}
		err = c.store.ScanBatches(c.ctx, scan, table.Layout(0), func(rows *columns.Batch) error {
			return breaking.Find(rows, func(broken *columns.Batch) error {
				if key := table.DescribePrimaryOf(broken, 0); key != "" {
					return fault.AboutStored(constraint.Violation("the row with primary key " + key))
				}
				return constraint.Violation("a row")
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func keyColumns(t *schema.Table) []bool {
	marked := make([]bool, len(t.Columns))
	for _, position := range t.Indexes[0].Columns {
		marked[position] = true
	}
	return marked
}

// BreaksUnprovenConstraint reports whether a load has failed for a constraint that may never be published.
func BreaksUnprovenConstraint(err error) bool {
	return fault.Is(err, fault.SchemaChanged) && fault.From(err).Code == verify.CodeUnproven
}

// keepToUnproven reads a load's rows once more, if the table has unproven constraints.
func (b *builder) keepToUnproven(ctx context.Context, claimed *schema.Table) error {
	if claimed.Unproven == nil {
		return nil
	}
	table := codec.New(claimed.AsConstrained())
	for _, constraint := range claimed.Unproven.Constraints {
		breaking, err := encode.NewBreach(ctx, table, constraint)
		if err != nil {
			return err
		}
		judge := func(rows *columns.Batch) error {
			if breaking.Find(rows, func(*columns.Batch) error { return errEnough }) != nil {
				broken := fault.New(fault.SchemaChanged, "a row breaks the %s, which is being added", constraint).WithCode(verify.CodeUnproven)
				return cmp.Or[error](ctx.Err(), broken)
			}
			return yield.Pause(ctx)
		}
		for _, file := range b.unstaged.files {
			if file.as.Index == schema.PrimaryID && !file.as.Deletes {
				err = cmp.Or(err, packed.ReadColumns(file.written(), table.Layout(0), breaking.Fields(nil), judge))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
