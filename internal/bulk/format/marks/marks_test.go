package marks

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var csvMarks = Set{',', '\n', '"', '"'}

func FuzzFind(f *testing.F) {
	for _, length := range []int{0, 1, 63, 64, 65, 200} {
		f.Add(bytes.Repeat([]byte("a,\"b-\n"), 40)[:length], csvMarks[:])
		f.Add(bytes.Repeat([]byte("\x00\x80é\xff\x01"), 40)[:length], []byte{0, 0xff, 0x80, 'a'})
	}
	f.Fuzz(func(t *testing.T, data, members []byte) {
		var set Set
		copy(set[:], members)
		want, ascii := make([]uint64, (len(data)+BlockSize-1)/BlockSize), true
		for i, c := range data {
			if ascii = ascii && c < 0x80; slices.Contains(set[:], c) {
				want[i/BlockSize] |= 1 << (i % BlockSize)
			}
		}
		got := make([]uint64, len(want))
		require.Equal(t, ascii, Find(got, data, set))
		require.Equal(t, want, got)

		whole := len(data) / BlockSize
		clear(got)
		high := slices.ContainsFunc(data[:whole*BlockSize], func(c byte) bool { return c >= 0x80 })
		require.Equal(t, !high, findWords(got[:whole], data, set))
		require.Equal(t, want[:whole], got[:whole])
	})
}

func BenchmarkFind(b *testing.B) {
	data, masks := bytes.Repeat([]byte("1234567,"), 512), make([]uint64, 64)
	for name, find := range map[string]func([]uint64, []byte, Set) bool{"native": findBlocks, "portable": findWords} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				find(masks, data, csvMarks)
			}
		})
	}
}
