package backup

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// A chain ends at a week of backups every five minutes, or at as many files as a restore's plan can list.
const longestChain, mostChainFiles = 7 * 24 * 12, 500_000

// Base is a backup that the next can follow.
type Base struct {
	Contents
	// Next is the Chain of a backup that does.
	Next Chain
}

// OpenBase returns the backup with a token. It gives nil if the next backup should be a full one: if a file of its
// chain has been removed, as by a store's rule of expiry, or is cut short, or if the chain is long enough.
func OpenBase(ctx context.Context, place source.Place, token Token, moved func()) (*Base, error) {
	base, err := openBase(ctx, place, token, moved)
	if IsDamage(err) {
		slog.Warn("the next backup is a full one, since its chain is damaged", "error", err)
		return nil, nil
	}
	return base, err
}

func openBase(ctx context.Context, place source.Place, token Token, moved func()) (*Base, error) {
	names, err := listManifests(ctx, place)
	name, found := withToken(names, token)
	if err != nil || !found {
		return nil, err
	}
	base := new(Base)
	if base.Contents, err = name.contents(ctx, place); err != nil {
		return nil, err
	}
	base.Next = Chain{Base: token, Root: cmp.Or(base.Chain.Root, token), Length: base.Chain.Length + 1}
	base.Next.Began = cmp.Or(base.Chain.Began, base.TakenAt.Unix())
	if base.Chain.Base != "" {
		base.Next.Files = base.Chain.Files + Total(base.Tables).Files
	}
	if base.Next.Length > longestChain || base.Next.Files > mostChainFiles || base.Next.Length >= 10 && testhook.On("short-chains") {
		return nil, nil
	}
	if base.Next.Checked, err = checkChain(ctx, place, names, token, base.Chain, moved); err != nil {
		return nil, err
	}
	return base, nil
}

// IsOld reports whether its chain began a week ago. No backup of a chain can be dropped while that goes on.
func (b *Base) IsOld() bool { return time.Since(time.Unix(b.Next.Began, 0)) >= 7*24*time.Hour }

// IsDamage reports whether reading a backup failed because a file is missing or has changed.
func IsDamage(err error) bool { return fault.Is(err, fault.BadInput, fault.NotFound) }

func withToken(names []listed, token Token) (_ listed, found bool) {
	i := slices.IndexFunc(names, func(l listed) bool { return l.token == token })
	if i < 0 {
		return listed{}, false
	}
	return names[i], true
}

// Follow makes t hold only what has changed since an earlier record, which lies in the given file. It reports false,
// and does nothing, if that record's rows would not read as the table's do now.
func (t *Table) Follow(earlier Table, file File) bool {
	if !extends(t.Definition, earlier.Definition) {
		return false
	}
	t.Earlier = slices.Clone(earlier.Earlier)
	if len(earlier.Parts) > 0 || len(earlier.Earlier) == 0 {
		t.Earlier = append(t.Earlier, file)
	}
	return true
}

// extends reports whether rows that were backed up under one definition need only its new columns to be the other's.
func extends(now, then *schema.Table) bool {
	if now.ID != then.ID || now.Shards != then.Shards || len(now.Columns) < len(then.Columns) {
		return false
	}
	for position, was := range then.Columns {
		// A column that a migration was still adding counted as dropped.
		is := now.Columns[position]
		if !is.Dropped && (was.Dropped || !bytes.Equal(is.Backfill, was.Backfill)) {
			return false
		}
	}
	is, was := codec.New(now).Layout(0), codec.New(then).Layout(0)
	return bytes.Equal(is.Key, was.Key) && bytes.HasPrefix(is.Payload, was.Payload)
}

// Slice is a range of one shard's keys, with every part that may hold some of them. It is one task of a restore.
type Slice struct {
	// Layers has the parts of each backup in the chain that has any here, oldest first.
	Layers [][]Part
	// The range is from Lo up to Hi. Either may be open.
	Lo, Hi []byte `cbor:",omitempty"`
}

// Bytes is the size of its files.
func (s Slice) Bytes() (n int64) {
	for _, part := range slices.Concat(s.Layers...) {
		n += part.File.Size
	}
	return n
}

// Slices cuts the table's chain into tasks, and returns how many rows and deletions its parts have in all.
func (t Table) Slices(ctx context.Context, place source.Place, moved func()) (all []Slice, entries int64, _ error) {
	layers := make([][]Part, len(t.Earlier)+1)
	layers[len(t.Earlier)] = t.Parts
	reads, ctx := goroutines.NewGroup(ctx)
	reads.SetLimit(readsAtOnce)
	for i, file := range t.Earlier {
		reads.Go(func() error {
			earlier, err := readRecord[Table](ctx, place, file)
			layers[i] = earlier.Parts
			moved()
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, 0, err
	}
	byShard := make([][]layered, t.Definition.Shards)
	for layer, parts := range layers {
		for _, part := range parts {
			if part.Shard < 0 || part.Shard >= len(byShard) {
				return nil, 0, damaged(place, part.File.Name, "is of a shard that its table lacks")
			}
			byShard[part.Shard] = append(byShard[part.Shard], layered{part, layer})
			entries += int64(part.Rows.Count)
		}
	}
	for _, parts := range byShard {
		all = append(all, cutShard(parts)...)
	}
	return all, entries, nil
}

type layered struct {
	Part
	layer int
}

// cutShard cuts at the first keys of parts. A file is checked only as a whole, so both sides of a cut read all of each
// part that spans it. A slice therefore goes on until those are small beside it.
func cutShard(parts []layered) (cut []Slice) {
	const mostReread = 4
	slices.SortStableFunc(parts, func(a, b layered) int { return bytes.Compare(a.First, b.First) })
	var open []layered
	var lo []byte
	var size int64
	for _, next := range parts {
		var spanning []layered
		var spanned int64
		for _, part := range open {
			if part.Last != nil && bytes.Compare(part.Last, next.First) >= 0 {
				spanning, spanned = append(spanning, part), spanned+part.File.Size
			}
		}
		hasNoKeys := next.First == nil // as in format 1, whose parts never overlap
		if len(open) > 0 && mostReread*spanned <= size && (size >= leastPart || hasNoKeys) {
			cut = append(cut, Slice{Layers: byLayer(open), Lo: lo, Hi: next.First})
			open, lo, size = spanning, next.First, spanned
		}
		open, size = append(open, next), size+next.File.Size
	}
	if len(open) > 0 {
		cut = append(cut, Slice{Layers: byLayer(open), Lo: lo})
	}
	return cut
}

func byLayer(parts []layered) (layers [][]Part) {
	slices.SortStableFunc(parts, func(a, b layered) int { return a.layer - b.layer })
	for i, part := range parts {
		if i == 0 || part.layer != parts[i-1].layer {
			layers = append(layers, nil)
		}
		layers[len(layers)-1] = append(layers[len(layers)-1], part.Part)
	}
	return layers
}
