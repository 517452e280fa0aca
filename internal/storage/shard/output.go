package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// output is what a rewrite turns runs into.
type output interface {
	// growth is about how many times their room the copy takes.
	growth() uint64
	// made is the Made of the copy's runs, or 0 if it has none.
	made() mvcc.Timestamp
	// versionFor is the version that the copy of an entry gets.
	versionFor(source mvcc.Timestamp) mvcc.Timestamp
	// create starts the file of one slice of the runs that iter reads, from the entry that it is at.
	create(iter *packed.Iter, files *scratchFiles) (sliceFile, error)
	// alike is a quick way to tell that a slice's file has just the entries of the span that sources is within. If it
	// reports false, they are compared one by one: a key that two runs have is rightly copied once.
	alike(ctx context.Context, sources, written *packed.Iter) (bool, error)
}

type sliceFile interface {
	// copySome writes the next few keys, of about so many bytes at most. It writes none at the end.
	copySome(ctx context.Context, most int) (keys, size int, _ error)
	// nextKey returns the first key that it has not written, or nil.
	nextKey(ctx context.Context) ([]byte, error)
	// close syncs the file, and returns its run if it is one.
	close() ([]*packed.Run, error)
}

// unpacking makes plain entries, which keep their versions.
type unpacking struct{}

func (unpacking) growth() uint64 { return 3 }

func (unpacking) made() mvcc.Timestamp { return 0 }

func (unpacking) versionFor(source mvcc.Timestamp) mvcc.Timestamp { return source }

func (unpacking) create(iter *packed.Iter, files *scratchFiles) (sliceFile, error) {
	return newPlainFile(iter, files)
}

func (unpacking) alike(context.Context, *packed.Iter, *packed.Iter) (bool, error) { return false, nil }

type plainFile struct {
	source     *packed.Iter
	sst        *sstable.Writer
	key, value []byte
}

func newPlainFile(source *packed.Iter, files *scratchFiles) (*plainFile, error) {
	sst, err := files.create()
	return &plainFile{source: source, sst: sst}, err
}

func (f *plainFile) copySome(ctx context.Context, most int) (keys, size int, err error) {
	for ; f.source.Valid() && size < most && keys < pauseEvery && err == nil; keys++ {
		size += f.source.Size() - codec.PrefixLen
		err = f.copyKey()
	}
	return keys, size, cmp.Or(err, yield.Pause(ctx))
}

func (f *plainFile) nextKey(context.Context) ([]byte, error) {
	if !f.source.Valid() {
		return nil, f.source.Error()
	}
	return bytes.Clone(f.source.Key()), nil
}

// copyKey leaves out a deletion whose load adds the key again, since that entry ends the older ones as well.
func (f *plainFile) copyKey() error {
	iter := f.source
	for last := mvcc.Timestamp(0); ; {
		if version := iter.Version(); version != last {
			tag, payload, err := iter.Value()
			f.key, f.value = mvcc.AppendVersion(append(f.key[:0], iter.Key()...), version), append(append(f.value[:0], tag), payload...)
			if last, err = version, errors.Join(err, f.sst.Set(f.key, f.value)); err != nil {
				return err
			}
		}
		if !iter.Next() || !bytes.Equal(iter.Key(), f.key[:len(f.key)-mvcc.VersionLen]) {
			return nil
		}
	}
}

func (f *plainFile) close() ([]*packed.Run, error) { return nil, f.sst.Close() }

// merging makes runs that don't overlap. Their entries all get version, unless they keep their own.
type merging struct {
	version       mvcc.Timestamp
	keepsVersions bool
	// last is the target of the last file, if there was one.
	last *packed.Target
}

func (*merging) growth() uint64 { return 1 }

func (m *merging) made() mvcc.Timestamp { return m.version }

func (m *merging) versionFor(source mvcc.Timestamp) mvcc.Timestamp {
	if m.keepsVersions {
		return source
	}
	return m.version
}

func (m *merging) create(iter *packed.Iter, files *scratchFiles) (sliceFile, error) {
	if m.last == nil {
		target, err := iter.TargetForAll(m.version, m.keepsVersions)
		if err != nil {
			return nil, err
		}
		m.last = &target
	}
	m.last.File++
	f, err := files.createFile()
	if err != nil {
		return nil, err
	}
	return &runFile{
		source: iter, copier: iter.NewCopier(*m.last), w: packed.NewStoreWriter(f, *m.last), files: files,
	}, nil
}

// alike compares digests, which takes a fraction of the time that merging the runs again would.
func (m *merging) alike(ctx context.Context, sources, written *packed.Iter) (bool, error) {
	want, err := sources.Digest(ctx, *m.last)
	if err != nil {
		return false, err
	}
	got, err := written.CheckedDigest(ctx, m.last.Layout)
	return got == want, err
}

// runFile takes the newest entry of each key. All that are settled are equal, and the newest deletion purges all that
// the others do.
//
// A merge that keeps versions loses none. A run has one entry of a key, so any older ones become plain entries, in a
// second file. They have been deleted since, and go when that deletion is purged or collected.
type runFile struct {
	source *packed.Iter
	copier *packed.Copier
	w      *packed.Writer
	files  *scratchFiles
	older  *plainFile
}

func (f *runFile) copySome(ctx context.Context, most int) (keys, size int, _ error) {
	entries, err := f.copier.Read(ctx, most)
	if entries == nil {
		return 0, 0, err
	}
	for _, key := range entries.Hiding {
		if err := f.copyOlder(key); err != nil {
			return 0, 0, err
		}
	}
	return entries.Len, entries.Size, f.w.AddCopied(entries)
}

func (f *runFile) copyOlder(key []byte) error {
	if f.older == nil {
		older, err := newPlainFile(f.source, f.files)
		if err != nil {
			return err
		}
		f.older = older
	}
	if !f.source.SeekGE(key) || !f.source.Next() {
		return f.source.Error()
	}
	return f.older.copyKey()
}

func (f *runFile) nextKey(ctx context.Context) ([]byte, error) { return f.copier.NextKey(ctx) }

func (f *runFile) close() ([]*packed.Run, error) {
	err := f.w.Close()
	if f.older != nil {
		err = errors.Join(err, f.older.sst.Close())
	}
	if err != nil {
		return nil, err
	}
	return []*packed.Run{f.w.Run()}, nil
}
