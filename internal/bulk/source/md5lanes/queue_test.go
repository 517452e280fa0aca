package md5lanes_test

import (
	"crypto/md5" //nolint:gosec // as stores do
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/bulk/source/md5lanes"
)

func TestEachTextGetsItsOwnSum(t *testing.T) {
	r, noise := rand.New(rand.NewPCG(1, 2)), rand.NewChaCha8([32]byte{})
	var q md5lanes.Queue
	const texts = 500
	summed := 0
	for i := range texts {
		size := i // every length of padding
		if i > 2*md5.BlockSize {
			size = r.IntN(2 << r.IntN(18))
		}
		text := pool.Get(size)
		_, _ = noise.Read(text)
		want := md5.Sum(text) //nolint:gosec // as above
		q.Add(text, func(sum [md5.Size]byte) {
			require.Equal(t, want, sum, size)
			summed++
		})
		if r.IntN(20) == 0 {
			q.Drain(r.IntN(100_000))
		}
	}
	q.Drain(0)
	require.Equal(t, texts, summed)
}

// BenchmarkTask sums a task's files, whose sizes spread over a factor of 128.
func BenchmarkTask(b *testing.B) {
	for _, files := range []int{1, 3, 6, 12, 50} {
		b.Run(fmt.Sprint(files, "files"), func(b *testing.B) {
			r, total := rand.New(rand.NewPCG(1, 2)), 0
			var q md5lanes.Queue
			for b.Loop() {
				for range files {
					size := (64 + r.IntN(64)) << r.IntN(7) << 8
					q.Add(pool.Get(size + md5lanes.Padding)[:size], func([md5.Size]byte) { total += size })
				}
				q.Drain(0)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(total), "ns/byte")
		})
	}
}
