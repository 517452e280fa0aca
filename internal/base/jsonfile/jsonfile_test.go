package jsonfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestNoFlippedBitOrCutTailChangesTheValue(t *testing.T) {
	type value struct {
		Name   string `json:"name,omitempty"`
		Number int    `json:"number,omitempty"`
	}
	path := filepath.Join(t.TempDir(), "value.json")
	for _, want := range []value{{}, {`a "crc32":1`, 1234}} {
		require.NoError(t, Write(path, want))
		got, err := Read[value](path)
		require.NoError(t, err)
		require.Equal(t, want, got)

		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		for bit := range 8 * len(whole) {
			flipped := bytes.Clone(whole)
			flipped[bit/8] ^= 1 << (bit % 8)
			for _, text := range [][]byte{flipped, whole[:bit/8]} {
				require.NoError(t, os.WriteFile(path, text, 0o600))
				got, err := Read[value](path)
				require.True(t, fault.Is(err, fault.Corrupt) || err == nil && got == want, "%q", text)
			}
		}
	}
}

func TestOverwriteKeepsTheFileWhileTheValueKeepsItsLength(t *testing.T) {
	path := filepath.Join(t.TempDir(), "value.json")
	var last os.FileInfo
	for n := 950; n < 1050; n++ {
		require.NoError(t, Overwrite(path, map[string]int{"n": n}))
		got, err := Read[map[string]int](path)
		require.NoError(t, err)
		require.Equal(t, n, got["n"])
		file, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, n != 950 && n != 1000, os.SameFile(last, file), n)
		last = file
	}
}
