package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// File is a staged SST.
type File struct {
	Path string
	// Hash is the xxh3-128 of its bytes, under which it will be published.
	Hash [16]byte
}

// cancelEvery is how many entries pass between looks at the context.
const cancelEvery = 1 << 12

// Files reads back all the files of one load on one shard. From the rows in them
// it derives what every index of c's table should hold, whichever indexes were
// built. It fails with fault.Corrupt unless each file has its hash, holds one
// index of this shard at this version, ascends, and overlaps no other.
func Files(ctx context.Context, c *codec.Table, shard int, version mvcc.Timestamp, files []File) (Report, error) {
	r := readBack{codec: c, shard: shard, version: version, tally: NewTally(c, nil)}
	spans := make([]span, len(files))
	for i, file := range files {
		var err error
		if spans[i], err = r.file(ctx, file); err != nil {
			return Report{}, fmt.Errorf("verification of %s failed on shard %d, file %x: %w", c.Schema.Name, shard, file.Hash[:6], err)
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(a.first, b.first) })
	for i := 1; i < len(spans); i++ {
		if bytes.Compare(spans[i-1].last, spans[i].first) >= 0 {
			return Report{}, damaged("verification of %s failed on shard %d: two files overlap at key %.64x", c.Schema.Name, shard, spans[i].first)
		}
	}
	return r.tally.Report(), nil
}

type readBack struct {
	codec   *codec.Table
	shard   int
	version mvcc.Timestamp
	tally   *Tally
}

// span is the range of a file's user keys.
type span struct{ first, last []byte }

func (r *readBack) file(ctx context.Context, file File) (keys span, err error) {
	sst, err := mvcc.OpenSST(file.Path)
	if err != nil {
		return span{}, err
	}
	defer func() { err = errors.Join(err, sst.Close()) }()
	if keys, err = r.entries(ctx, sst); err != nil {
		return span{}, err
	}
	hash, err := sst.Hash()
	if err == nil && hash != file.Hash {
		err = damaged("its bytes have the hash %x", hash)
	}
	return keys, err
}

func (r *readBack) entries(ctx context.Context, sst *mvcc.SST) (keys span, err error) {
	var index int
	for n := 0; ; n++ {
		stored, value, ok := sst.Next()
		if !ok {
			break
		}
		key, version := mvcc.Decode(stored)
		switch {
		case version != r.version:
			return span{}, damaged("key %.64x has version %d, not the load's", key, version)
		case len(value) == 0 || value[0] != mvcc.Live:
			return span{}, damaged("key %.64x has no live value", key)
		case bytes.Compare(key, keys.last) <= 0:
			return span{}, damaged("key %.64x follows %.64x", key, keys.last)
		case n%cancelEvery == 0 && yield.Pause(ctx) != nil:
			return span{}, context.Cause(ctx)
		case n == 0:
			keys.first = bytes.Clone(key)
			if index, err = r.indexOf(key); err != nil {
				return span{}, err
			}
		}
		keys.last = append(keys.last[:0], key...)
		if err := r.tally.Add(index, key, value[1:]); err != nil {
			return span{}, err
		}
	}
	switch {
	case sst.Err() != nil:
		return span{}, sst.Err()
	case keys.first == nil:
		return span{}, damaged("it is empty")
	case !bytes.HasPrefix(keys.last, keys.first[:codec.PrefixLen]): // the keys between them ascend
		return span{}, damaged("it runs on into another index, to key %.64x", keys.last)
	}
	return keys, nil
}

// indexOf returns the position of the index that key belongs to.
func (r *readBack) indexOf(key []byte) (int, error) {
	t := r.codec.Schema
	for position, index := range t.Indexes {
		if bytes.HasPrefix(key, codec.AppendPrefix(nil, r.shard, t.ID, index.ID)) {
			return position, nil
		}
	}
	return 0, damaged("key %.64x belongs to no index of the table on this shard", key)
}

func damaged(format string, args ...any) error { return fault.New(fault.Corrupt, format, args...) }
