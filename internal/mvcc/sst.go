package mvcc

import (
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/fault"
)

// NewSSTWriter writes an SST to w. Closing the writer closes w, also after an error.
func NewSSTWriter(w io.WriteCloser, options sstable.WriterOptions) *sstable.Writer {
	return sstable.NewWriter(writable{w}, options)
}

type writable struct{ to io.WriteCloser }

func (w writable) Write(p []byte) error {
	_, err := w.to.Write(p)
	return err
}
func (w writable) Finish() error { return w.to.Close() }
func (w writable) Abort()        { _ = w.to.Close() } // the writer reports the error that made it abort

// SST reads a file outside any store, in key order.
type SST struct {
	reader *sstable.Reader
	iter   sstable.Iterator
	begun  bool
	err    error
}

// OpenSST opens the file at path.
func OpenSST(path string) (*SST, error) {
	f, err := vfs.Default.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{
		Comparer:   Comparer,
		KeySchemas: sstable.MakeKeySchemas(&keySchema),
	})
	if err != nil {
		return nil, errors.Join(corrupt(err), readable.Close())
	}
	iter, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, errors.Join(corrupt(err), reader.Close())
	}
	return &SST{reader: reader, iter: iter}, nil
}

// Next returns the next stored key and stored value, which are valid until the
// following call. When ok is false, Err tells a failure from the end.
func (s *SST) Next() (key, value []byte, ok bool) {
	step := s.iter.Next
	if !s.begun {
		step, s.begun = s.iter.First, true
	}
	kv := step()
	if kv == nil {
		return nil, nil, false
	}
	if kv.Kind() != sstable.InternalKeyKindSet {
		s.err = fault.New(fault.Corrupt, "SST holds a %s entry", kv.Kind())
		return nil, nil, false
	}
	value, _, s.err = kv.Value(nil)
	return kv.K.UserKey, value, s.err == nil
}

// Err returns the error that ended Next.
func (s *SST) Err() error { return corrupt(errors.Join(s.err, s.iter.Error())) }

// Close releases the file.
func (s *SST) Close() error { return errors.Join(s.iter.Close(), s.reader.Close()) }

func corrupt(err error) error {
	if pebble.IsCorruptionError(err) {
		return fault.New(fault.Corrupt, "damaged SST: %w", err)
	}
	return err
}
