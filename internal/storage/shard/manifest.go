package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/mvcc"
)

// Pebble's MANIFEST quotes the first and last key of each file, also of those that are long gone. It has no call that
// begins a new one, but does so once the old one is long enough, and has more changes of files than there are files.

// padding is above all other keys. Its files hold only deletions, so no read sees any that a crash leaves.
var padding = Span{[]byte("\xFF\xFE"), []byte("\xFF\xFF")}

// paddingFiles are added at a time.
const paddingFiles = 32

// renewManifest adds and removes files until Pebble has begun a new MANIFEST twice, since it keeps the last but one.
func (m *Machine) renewManifest(ctx context.Context) error {
	for seen := map[string]bool{}; ctx.Err() == nil; {
		store, err := pebble.Peek(m.dataDir, m.fs)
		if err != nil {
			return err
		}
		var keyLen int64
		if store.Exists && !seen[store.ManifestFilename] { // a listing may miss a marker that is just being replaced
			seen[store.ManifestFilename], keyLen = true, m.options.MaxManifestFileSize/paddingFiles/2
		}
		if len(seen) > 2 {
			return nil
		}
		if err := m.padManifest(ctx, keyLen); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (m *Machine) padManifest(ctx context.Context, keyLen int64) (err error) {
	files := scratchFiles{m: m}
	defer func() { err = errors.Join(err, files.remove()) }()
	for i := range uint16(paddingFiles) {
		w, err := files.create()
		if err != nil {
			return err
		}
		key := append(binary.BigEndian.AppendUint16(slices.Clip(padding.Lo), i), make([]byte, keyLen)...)
		if err := errors.Join(w.Delete(mvcc.Bare(key)), w.Close()); err != nil {
			return err
		}
	}
	if err := m.db.Ingest(ctx, files.paths); err != nil {
		return err
	}
	return m.cutOut(ctx, padding.stored())
}
