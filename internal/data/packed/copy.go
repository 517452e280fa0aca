package packed

import (
	"context"
	"slices"

	"bulkhead/internal/data/columns"
)

// Copier reads the newest entry of each key that an Iter's runs have in its span, for a run that takes their place.
type Copier struct {
	merger *Merger
	copied Copied
}

// Copied is some entries on their way into a run.
type Copied struct {
	*columns.Batch
	// Size is about their bytes.
	Size int
	// Versions and Hiding are only for a Versioned run. Hiding has the user keys that also have older versions.
	Versions []int64
	Hiding   [][]byte
}

// NewCopier must come after Within, and lasts until the next.
func (it *Iter) NewCopier(target Target) *Copier {
	c := &Copier{merger: it.NewMerger(target.Layout.WithRest(), nil)}
	c.merger.copies = true
	if target.versioned {
		c.merger.taken = c.noteVersions
	}
	if target.versioned && !target.unpacked {
		c.merger.hiding = map[columns.Pick]bool{}
	}
	return c
}

func (c *Copier) noteVersions(picks []columns.Pick) {
	m := c.merger
	for _, pick := range picks {
		c.copied.Versions = append(c.copied.Versions, int64(m.lanes[pick.Batch].versionOf(int(pick.Entry))))
		if len(m.hiding) > 0 && m.hiding[pick] {
			c.copied.Hiding = append(c.copied.Hiding, c.keyOf(pick))
		}
	}
}

func (c *Copier) keyOf(pick columns.Pick) []byte {
	return slices.Concat(c.merger.reader.prefix, c.merger.lanes[pick.Batch].key(int(pick.Entry)))
}

// NextKey returns the user key of the first entry that is yet to be read, or nil.
func (c *Copier) NextKey(ctx context.Context) ([]byte, error) {
	if err := c.merger.refill(ctx); err != nil || len(c.merger.picks) == 0 {
		return nil, err
	}
	return c.keyOf(c.merger.picks[0]), nil
}

// Read returns the next entries, of about so many bytes at most, or nil at the end. They are valid until the next call.
func (c *Copier) Read(ctx context.Context, most int) (_ *Copied, err error) {
	c.copied.Versions, c.copied.Hiding = c.copied.Versions[:0], nil
	c.copied.Batch, c.copied.Size, err = c.merger.next(ctx, min(most, batchBytes))
	if c.copied.Batch == nil {
		return nil, err
	}
	return &c.copied, nil
}

// AddCopied is AddBatch for what a Copier of the writer's target has read.
func (w *Writer) AddCopied(entries *Copied) error { return w.addBatch(entries.Batch, entries.Versions) }
