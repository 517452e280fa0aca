package encode

import (
	"context"
	"crypto/sha256"
	"errors"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// Scan visits one shard's rows of a table. They must come in key order, since generated ids follow from their places.
type Scan func(visit func(*columns.Batch) error) error

// Copy is Read for a task of FROM TABLE. A place's line is the number of its row in the scan.
func Copy(ctx context.Context, scan Scan, from plan.CopyRows, recipe *plan.Recipe, table *codec.Table, a plan.Assignment, visit func(Rows) error) (plan.Result, error) {
	c := &copying{from: from, source: codec.New(from.Table), derivedID: -1}
	var err error
	c.rows, err = newRows(ctx, recipe, table, a, func(rows Rows) error {
		rows.SourceKey = c.sourceKey
		return visit(rows)
	})
	if err != nil {
		return plan.Result{}, err
	}
	defer c.builder.Close()
	c.copier, c.batchLen = from.Copier(c.converter), format.BatchLenWith(c.converter.DefaultBytes())
	if from.KeepsRows() && c.stamper != nil {
		c.stamp = c.inherit
	}
	if from.Updates {
		c.updater = convert.NewUpdater(c.converter, recipe.Transform)
	}
	if from.Backfills() {
		c.converter.DrawByKey(c.keyOf)
		if c.selection, err = NewSelection(ctx, c.source, *from.Where); err != nil {
			return plan.Result{}, err
		}
	} else if from.Rewrites != nil {
		c.derivedID, c.rowID = c.rowID, -1
		c.copier.AsAlter()
	}
	c.begin(0)
	err = scan(c.addBatch)
	result := c.result
	if last, tooMany := errors.AsType[*format.Error](err); tooMany {
		if result.Failure, err = last, nil; result.Unlisted == 0 {
			result.Failure = &result.BadRows[len(result.BadRows)-1] // which names its row
		}
	} else if made := int64(result.Rows.Count) + int64(result.BadRowCount()) + result.Filtered; err == nil && made != c.before {
		err = fault.New(fault.Corrupt, "verification failed on shard %d: its scan gave %d rows, but %d were copied, skipped or filtered", a.ID, c.before, made)
	}
	return result, err
}

// copying feeds rows from another table's.
type copying struct {
	*rows
	from    plan.CopyRows
	source  *codec.Table
	copier  *convert.Copier
	updater *convert.Updater // or nil
	// selection, for a backfill, picks the rows that SET applies to. The others are copied as they are.
	selection *Selection
	batchLen  int
	// derivedID is the position of a hidden key that follows from the source's key, or -1.
	derivedID int
	// batch is the scan's current one, and before the number of rows that came before it.
	batch  *columns.Batch
	before int64
	part   columns.Batch
	lines  [format.BatchLen]int64
	key    []byte
	// sources has the position in batch of each row that is being flushed.
	sources []int
}

func (c *copying) addBatch(batch *columns.Batch) (err error) {
	c.batch = batch
	known := len(c.result.BadRows)
	for from := 0; from < batch.Len && err == nil; from += c.batchLen {
		lines := c.lines[:min(c.batchLen, batch.Len-from)]
		for i := range lines {
			lines[i] = c.before + int64(from+i) + 1
		}
		err = c.addPart(from, lines)
	}
	for i := known; i < len(c.result.BadRows); i++ {
		bad := &c.result.BadRows[i]
		if key := c.sourceKey(bad.Line); key != "" {
			bad.Cause += ", in the row with primary key " + key
		}
	}
	if err == nil {
		err = c.flush() // while sourceKey still has the rows
	}
	c.before += int64(batch.Len)
	return err
}

// addPart takes the batch's rows from one on, one for each line.
func (c *copying) addPart(from int, lines []int64) error {
	var unpicked []int
	if c.selection != nil {
		c.batch.Slice(&c.part, from, from+len(lines))
		if err := c.selection.findOthers(&c.part); err != nil {
			return err
		}
		unpicked = c.selection.others
		c.result.Corrected.Picked += int64(len(lines) - len(unpicked))
	}
	return c.add(lines, func(first int, bad []*convert.BadValue) bool {
		c.batch.Slice(&c.part, from+first, from+first+len(bad))
		for _, row := range unpicked {
			if first <= row && row < first+len(bad) {
				bad[row-first] = convert.Filtered
			}
		}
		return c.convertPart(bad)
	})
}

func (c *copying) convertPart(bad []*convert.BadValue) (fits bool) {
	fits = c.copier.Batch(c.vectors, c.readVector, bad)
	var changed int64
	if fits && c.updater != nil {
		changed = c.updater.Finish(c.vectors, c.readColumn, bad)
	}
	if c.from.Rewrites != nil {
		c.deriveFromKeys()
	}
	if !fits || !c.generate(bad) {
		return false
	}
	c.result.Corrected.Changed += changed
	return true
}

// keyOf returns the source's key of one of the part's rows, without its prefix. It is valid until the next call.
func (c *copying) keyOf(row int) []byte {
	c.key = columns.AppendEntry(c.key[:0], c.part.Key(), row)
	return c.key
}

// deriveFromKeys fills the columns of a rewrite's hidden table that follow from the source's primary key.
func (c *copying) deriveFromKeys() {
	if c.derivedID >= 0 {
		c.source.DeriveRowIDs(&c.vectors[c.derivedID], &c.part)
	}
	position, _, traced := c.table.Schema.Trace()
	if !traced {
		return
	}
	for i := range c.part.Len {
		c.vectors[position].Set(i, new(TraceOf(c.keyOf(i))))
	}
}

// TraceOf returns what a traced table holds for a key of its source, which lacks its prefix.
// Short keys stay as they are, since they pack better than hashes.
func TraceOf(key []byte) codec.Value {
	if len(key) < schema.TraceLength {
		return codec.Value{Bytes: key}
	}
	hash := sha256.Sum256(key)
	return codec.Value{Bytes: hash[:schema.TraceLength]}
}

func (c *copying) readVector(field int, v *codec.Vector) {
	c.readColumn(c.from.Columns[field], v)
}

func (c *copying) readColumn(position int, v *codec.Vector) {
	c.source.ReadVector(v, &c.part, position)
}

func (c *copying) sourceKey(line int64) string {
	return c.source.DescribePrimaryOf(c.batch, int(line-1-c.before))
}
