package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// coldFile counts the reads that lie outside what was last fetched.
type coldFile struct {
	vfs.File
	from, to        int64
	fetches, misses int
}

func (f *coldFile) Prefetch(offset, length int64) error {
	f.from, f.to, f.fetches = offset, offset+length, f.fetches+1
	return nil
}

func (f *coldFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < f.from || offset >= f.to {
		f.misses++
	}
	return len(p), nil
}

func TestOnlyABackwardPassIsFetchedBeforehand(t *testing.T) {
	const block, windows = 16 << 10, 8
	const blocks = windows * behindWindow / block
	pass := func(blockAt func(step int64) int64) *coldFile {
		cold := new(coldFile)
		file := &readBehind{File: cold}
		for step := range int64(blocks) {
			_, err := file.ReadAt(make([]byte, block), blockAt(step)*block)
			require.NoError(t, err)
		}
		return cold
	}
	require.Zero(t, pass(func(step int64) int64 { return step }).fetches)
	backwards := pass(func(step int64) int64 { return blocks - 1 - step })
	require.Equal(t, 1, backwards.misses)
	require.Equal(t, windows, backwards.fetches)
}
