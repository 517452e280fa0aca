package segments

import (
	"context"
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
)

// A key sorts as a few integers only if all parts cut it alike. A Writer goes by its first batch, which may be a few entries,
// so among hundreds of them one will often differ. All of a shard's keys would then be sorted as text, in ten times the time.

// mostReshaped is the inverse of the share of the bytes that may be written again, which takes memory beside the sort's.
const mostReshaped = 8

// inOneShape returns the parts with those written again whose keys are cut unlike most. Release frees the new ones.
func inOneShape(ctx context.Context, layout columns.Layout, parts []Part) (_ []Part, release func(), err error) {
	var made []*Segment
	release = func() {
		for _, s := range made {
			pool.Put(s.Data)
		}
		made = nil
	}
	usual, err := usualShapes(layout, parts)
	if err != nil || usual == nil {
		return parts, release, err
	}
	var like, unlike []Part
	for _, part := range parts {
		if entries, _ := part.Codebook.entries(); haveShapes(entries, usual) { // usualShapes has read it
			like = append(like, part)
		} else {
			unlike = append(unlike, part)
		}
	}
	if sizeOf(unlike)*mostReshaped > sizeOf(parts) {
		return parts, release, nil
	}
	w := NewWriter(layout, 1)
	defer w.Close()
	w.keyShapes = usual
	seal := func() {
		if s := w.Seal(); s != nil {
			made, like = append(made, s), append(like, s.Part(0))
		}
	}
	const segmentMemory = 256 << 10
	err = Read(ctx, layout, unlike, func(batch *columns.Batch, _ []int) error {
		if w.Add(batch, make([]uint16, batch.Len)); w.Memory() >= segmentMemory {
			seal()
		}
		return nil
	})
	seal()
	return like, release, err
}

// usualShapes returns those in which most entries have their keys. It returns nil if all agree, or if those are plain.
func usualShapes(layout columns.Layout, parts []Part) ([]shape, error) {
	if !slices.ContainsFunc(layout.Key, func(field columns.Field) bool { return !columns.Numeric(field) }) {
		return nil, nil
	}
	var kinds [][]shape
	kindOf := make([]int, len(parts))
	for i, part := range parts {
		entries, err := part.Codebook.entries()
		if err != nil || len(entries) < len(layout.Key) {
			return nil, errDamaged
		}
		if kindOf[i] = slices.IndexFunc(kinds, func(shapes []shape) bool { return haveShapes(entries, shapes) }); kindOf[i] >= 0 {
			continue
		}
		var shapes []shape
		for _, e := range entries[:len(layout.Key)] {
			shapes = append(shapes, e.Shape)
		}
		kindOf[i], kinds = len(kinds), append(kinds, shapes)
	}
	if len(kinds) == 1 {
		return nil, nil
	}
	counts := make([]int, len(kinds))
	for i, part := range parts {
		counts[kindOf[i]] += part.Len()
	}
	if usual := kinds[slices.Index(counts, slices.Max(counts))]; len(slices.Concat(usual...)) > 0 {
		return usual, nil
	}
	return nil, nil
}

// haveShapes reports whether the first columns of a codebook have.
func haveShapes(entries []entry, shapes []shape) bool {
	return slices.EqualFunc(entries[:len(shapes)], shapes, func(e entry, s shape) bool { return slices.Equal(e.Shape, s) })
}

func sizeOf(parts []Part) (size int) {
	for _, part := range parts {
		size += len(part.Data)
	}
	return size
}
