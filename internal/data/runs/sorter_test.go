package runs

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

type entry struct{ key, value string }

var shapes = map[string]func(*rand.Rand) []byte{
	"integers": func(r *rand.Rand) []byte { return binary.BigEndian.AppendUint64(nil, 1<<63+1e10+r.Uint64N(2e7)) },
	"random":   func(r *rand.Rand) []byte { return binary.BigEndian.AppendUint64(nil, r.Uint64()) },
	"tracking": func(r *rand.Rand) []byte {
		return fmt.Appendf(nil, "%s%016d", []string{"LKSPUS", "LKSPEU", "1ZX94A", "FDXG02"}[r.IntN(4)], r.Uint64N(1<<52))
	},
	"long prefixes": func(r *rand.Rand) []byte {
		return fmt.Appendf(nil, "%s%d%s%d", strings.Repeat("a", 150), r.IntN(3), strings.Repeat("b", 60), r.IntN(1e6))
	},
	"one value in most": func(r *rand.Rand) []byte {
		return fmt.Appendf(nil, "customer-%08d/%d", max(r.IntN(1000), 950), r.IntN(1e9))
	},
	"zeros of any length": func(r *rand.Rand) []byte {
		key := make([]byte, r.IntN(24))
		for i := range key {
			key[i] = byte(r.IntN(9) / 8 * 0xFF)
		}
		return key
	},
	"all equal": func(*rand.Rand) []byte { return []byte("the same key every time") },
}

func makeEntries(shape string, n int) []entry {
	r := rand.New(rand.NewPCG(1, uint64(n)))
	entries := make([]entry, n)
	for i := range entries {
		entries[i] = entry{string(shapes[shape](r)), fmt.Sprint(r.IntN(1000))}
		if r.IntN(5000) == 0 {
			entries[i].value = strings.Repeat("large", 20_000)
		}
	}
	return entries
}

func newSorter(t testing.TB, memory int64, maxOpen int) *Sorter {
	s := NewSorter(Config{Dir: t.TempDir(), Memory: func() int64 { return memory }, MaxOpen: func() int { return maxOpen }})
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

// feed hands over the entries in buffers of many sizes, and one by one.
func feed(t testing.TB, s *Sorter, entries []entry) {
	for size := 0; len(entries) > 0; size = (size*7 + 1) % 1500 {
		require.NoError(t, s.Add([]byte(entries[0].key), []byte(entries[0].value)))
		n := min(1+size, len(entries))
		var frame []byte
		for _, e := range entries[1:n] {
			frame = Append(frame, []byte(e.key), []byte(e.value))
		}
		require.NoError(t, s.AddAll(frame))
		entries = entries[n:]
	}
}

func drain(s *Sorter) (got []entry, err error) {
	err = s.Sorted(context.Background(), func(key, value []byte) error {
		got = append(got, entry{string(key), string(value)})
		return nil
	})
	return got, err
}

func requireSorted(t *testing.T, s *Sorter, entries []entry) {
	t.Helper()
	got, err := drain(s)
	require.NoError(t, err)
	want := slices.SortedFunc(slices.Values(entries), func(a, b entry) int {
		return compareEntries([]byte(a.key), []byte(a.value), []byte(b.key), []byte(b.value))
	})
	require.True(t, slices.Equal(want, got), "%d entries in, %d out, or in another order", len(want), len(got))
}

func TestEqualsAnInMemorySort(t *testing.T) {
	for shape := range shapes {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			for _, n := range []int{0, 1, 2, 30, 700, 30_000} {
				entries := makeEntries(shape, n)
				for memory, maxOpen := range map[int64]int{1 << 30: 2, 1 << 20: 200, 64 << 10: 3} {
					s := newSorter(t, memory, maxOpen)
					feed(t, s, entries)
					requireSorted(t, s, entries)
				}
			}
		})
	}
}

func TestLargeSortsAreDividedIntoRanges(t *testing.T) {
	for shape := range shapes {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			entries := makeEntries(shape, 60_000)
			for i := range entries {
				// Values of up to half a kilobyte, and a few that take more than a page.
				entries[i].value = strings.Repeat("v", i%500+i%997/996*maxPage)
			}
			s := newSorter(t, 1<<30, 2)
			feed(t, s, entries)
			require.Len(t, s.ranges, rangeCount)
			requireSorted(t, s, entries)
		})
	}
}

func TestRangesTakeKeysUnlikeThoseThatChoseThem(t *testing.T) {
	for first := range shapes {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			entries := makeEntries(first, 60_000)
			for _, later := range slices.Sorted(maps.Keys(shapes)) {
				entries = append(entries, makeEntries(later, 2000)...)
			}
			for n := range len(entries[0].key) {
				entries = append(entries, entry{key: entries[0].key[:n]})
			}
			s := newSorter(t, 1<<30, 2)
			feed(t, s, entries)
			require.Len(t, s.ranges, rangeCount)
			requireSorted(t, s, entries)
		})
	}
}

func TestLargeRunsAreDividedIntoRanges(t *testing.T) {
	entries := makeEntries("tracking", 100_000)
	for i := range entries {
		entries[i].value = strings.Repeat("v", i%500)
	}
	s := newSorter(t, 2*leastDivided, 2)
	feed(t, s, entries)
	require.NotEmpty(t, s.runs)
	require.Len(t, s.ranges, rangeCount)
	requireSorted(t, s, entries)
}

func TestThousandsOfRunsPassThroughFourReaders(t *testing.T) {
	entries := makeEntries("tracking", 200_000)
	s := newSorter(t, 8<<10, 4)
	feed(t, s, entries)
	require.Greater(t, len(s.runs), 1000)
	requireSorted(t, s, entries)
	require.LessOrEqual(t, len(s.runs), 4, "the inputs of the last merge")
	require.NoError(t, s.Close())
	left, err := os.ReadDir(s.config.Dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestFollowsABudgetThatShrinks(t *testing.T) {
	entries := makeEntries("integers", 60_000)
	memory := int64(1 << 30)
	s := newSorter(t, 0, 8)
	s.config.Memory = func() int64 { return memory }
	feed(t, s, entries[:10_000])
	require.Empty(t, s.runs)
	memory = 64 << 10
	feed(t, s, entries[10_000:])
	require.Less(t, s.Used(), 4*memory)
	requireSorted(t, s, entries)
}

func TestDamagedRunIsRefused(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"bit in a length": func(b []byte) []byte { b[2] ^= 1; return b },
		"bit in an entry": func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
		"cut short":       func(b []byte) []byte { return b[:len(b)-1] },
		"emptied":         func([]byte) []byte { return nil },
	} {
		s := newSorter(t, 64<<10, 4)
		feed(t, s, makeEntries("integers", 10_000))
		data, err := os.ReadFile(s.runs[1].path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(s.runs[1].path, damage(data), 0o600))
		_, err = drain(s)
		require.True(t, fault.Is(err, fault.Corrupt), "%s: %v", name, err)
	}
}

func TestLostRunIsNoticed(t *testing.T) {
	s := newSorter(t, 64<<10, 4)
	feed(t, s, makeEntries("integers", 10_000))
	s.runs = s.runs[1:]
	_, err := drain(s)
	require.ErrorContains(t, err, "10000 entries went into a sort")
}

func TestTornBufferIsRefused(t *testing.T) {
	s := newSorter(t, 1<<20, 4)
	whole := Append(nil, []byte("key"), bytes.Repeat([]byte("v"), 200))
	require.Error(t, s.AddAll(whole[:len(whole)-1]))
	_, err := drain(s)
	require.True(t, fault.Is(err, fault.Corrupt), err)
}

func TestCancelStopsTheSort(t *testing.T) {
	s := newSorter(t, 1<<30, 4)
	feed(t, s, makeEntries("integers", 20_000))
	ctx, cancel := context.WithCancel(t.Context())
	err := s.Sorted(ctx, func(_, _ []byte) error { cancel(); return nil })
	require.ErrorIs(t, err, context.Canceled)
}

func BenchmarkSort(b *testing.B) {
	const n = 400_000
	for _, shape := range []string{"integers", "random", "tracking", "long prefixes", "one value in most"} {
		r := rand.New(rand.NewPCG(1, 1))
		var data []byte
		for range n {
			data = Append(data, shapes[shape](r), make([]byte, 40))
		}
		for _, memory := range []int64{1 << 30, 4 << 20} {
			b.Run(fmt.Sprintf("%s/%dMiB", shape, memory>>20), func(b *testing.B) {
				for b.Loop() {
					s := newSorter(b, memory, 128)
					for key, value, rest := Next(data); key != nil; key, value, rest = Next(rest) {
						if err := s.Add(key, value); err != nil {
							b.Fatal(err)
						}
					}
					require.NoError(b, s.Sorted(b.Context(), func(_, _ []byte) error { return nil }))
					require.NoError(b, s.Close())
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/n, "ns/entry")
			})
		}
	}
}
