package shard

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"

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
	// create starts the file of one slice of the runs that iter reads.
	create(iter *packed.Iter, files *scratchFiles) (sliceFile, error)
	// alike is a quick way to tell that a slice's file has just the entries of the span that sources is within. If it
	// reports false, they are compared one by one: a key that two runs have is rightly copied once.
	alike(ctx context.Context, sources, written *packed.Iter) (bool, error)
}

type sliceFile interface {
	// copyKey writes the key that iter is at, and moves it to the next.
	copyKey(iter *packed.Iter) error
	// close syncs the file, and returns its run if it is one.
	close() ([]*packed.Run, error)
}

// unpacking makes plain entries, which keep their versions.
type unpacking struct{}

func (unpacking) growth() uint64 { return 3 }

func (unpacking) made() mvcc.Timestamp { return 0 }

func (unpacking) versionFor(source mvcc.Timestamp) mvcc.Timestamp { return source }

func (unpacking) create(_ *packed.Iter, files *scratchFiles) (sliceFile, error) {
	sst, err := files.create()
	return &plainFile{sst: sst}, err
}

func (unpacking) alike(context.Context, *packed.Iter, *packed.Iter) (bool, error) { return false, nil }

type plainFile struct {
	sst        *sstable.Writer
	key, value []byte
}

// copyKey leaves out a deletion whose load adds the key again, since that entry ends the older ones as well.
func (f *plainFile) copyKey(iter *packed.Iter) error {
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
	w := packed.NewStoreWriter(f, *m.last)
	file := runFile{w, packed.NewCopier(w, m.last.Layout)}
	if m.keepsVersions && !iter.Deleted() {
		return &versionedFile{runFile: file, files: files}, nil
	}
	return file, nil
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

type runFile struct {
	w      *packed.Writer
	copier *packed.Copier
}

// copyKey takes the newest entry. All that are settled are equal, and the newest deletion purges all that the others do.
func (f runFile) copyKey(iter *packed.Iter) error {
	err := f.copier.Take(iter)
	iter.NextKey()
	return err
}

func (f runFile) close() ([]*packed.Run, error) {
	if err := errors.Join(f.copier.Flush(), f.w.Close()); err != nil {
		return nil, err
	}
	return []*packed.Run{f.w.Run()}, nil
}

// versionedFile loses no version. A run has one entry of a key, so any older ones become plain entries, in a second
// file. They have been deleted since, and go when that deletion is purged or collected.
type versionedFile struct {
	runFile
	files *scratchFiles
	older sliceFile
}

func (f *versionedFile) copyKey(iter *packed.Iter) (err error) {
	if !iter.HasOlder() {
		return f.runFile.copyKey(iter)
	}
	if f.older == nil {
		older, err := unpacking{}.create(iter, f.files)
		if err != nil {
			return err
		}
		f.older = older
	}
	if err := f.copier.Take(iter); err != nil || !iter.Next() {
		return errors.Join(err, iter.Error())
	}
	return f.older.copyKey(iter)
}

func (f *versionedFile) close() ([]*packed.Run, error) {
	made, err := f.runFile.close()
	if f.older != nil {
		_, olderErr := f.older.close()
		err = errors.Join(err, olderErr)
	}
	return made, err
}
