package unionfilter

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func draw(random *rand.Rand, n int) []uint64 {
	hashes := make([]uint64, n)
	for i := range hashes {
		hashes[i] = random.Uint64()
	}
	return hashes
}

func add(t testing.TB, b *Builder, hashes []uint64, group int) {
	for some := range slices.Chunk(hashes, 1024) {
		b.Add(some, group)
		require.NoError(t, b.SpillIfFull(t.Context()))
	}
}

func finish(t testing.TB, b *Builder) *Filter {
	file, err := b.fs.Create(b.path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, errors.Join(b.Write(t.Context(), file, []byte(b.path)), file.Close(), b.Close()))
	f, err := Open(b.fs, b.path)
	require.NoError(t, err)
	return f
}

func ask(t testing.TB, f *Filter, hashes []uint64) ([]Print, error) {
	pile := NewPile(len(hashes))
	defer pile.Release()
	pile.Add(hashes, 0)
	pile.Sort()
	return f.Ask(t.Context(), pile)
}

func TestAFilterHasJustItsPrintsThroughSpillsAndAbsorptions(t *testing.T) {
	for seed := range uint64(30) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		var last *Filter
		var groups [][]uint64
		for round := range 4 {
			b := NewBuilder(fs, fmt.Sprint(round), 1<<(10+random.IntN(8)))
			var kept [][]uint64
			if last != nil {
				for group, number := range b.Absorb(last, func(int) bool { return random.IntN(4) > 0 }) {
					if number >= 0 {
						kept = append(kept, groups[group])
					}
				}
			}
			for range 1 + random.IntN(3) {
				hashes := draw(random, 1+random.IntN(1<<random.IntN(17)))
				if len(kept) > 0 {
					hashes = append(hashes, kept[0][0]) // one key in several groups
				}
				add(t, b, hashes, b.NewGroup())
				kept = append(kept, hashes)
			}
			last, groups = finish(t, b), kept

			sought := draw(random, random.IntN(1<<random.IntN(14)))
			isSought, want := map[Print]bool{}, []Print{}
			for _, hashes := range groups {
				sought = append(sought, hashes[:1+random.IntN(len(hashes))>>random.IntN(16)]...)
			}
			sought = slices.Compact(slices.Sorted(slices.Values(sought)))
			for _, hash := range sought {
				isSought[PrintOf(hash, 0)] = true
			}
			for group, hashes := range groups {
				for _, hash := range hashes {
					if isSought[PrintOf(hash, 0)] {
						want = append(want, PrintOf(hash, group))
					}
				}
				one, err := last.AskOne(hashes[0])
				require.NoError(t, err)
				require.Contains(t, one, PrintOf(hashes[0], group))
			}
			got, err := ask(t, last, sought)
			require.NoError(t, err)
			slices.Sort(want)
			require.True(t, slices.Equal(slices.Compact(want), slices.Compact(slices.Sorted(slices.Values(got)))), "seed %d", seed)
		}
		names, err := fs.List("")
		require.NoError(t, err)
		require.Len(t, names, 4, "spills are removed")
	}
}

func TestACheckFindsTheOneKeyThatAFilterLacks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	hashes, b := draw(random, 100_000), NewBuilder(vfs.NewMem(), "f", MostPiled)
	add(t, b, hashes[1:], b.NewGroup())
	add(t, b, hashes[:1], b.NewGroup())
	f := finish(t, b)
	for _, c := range []struct {
		asked  []uint64
		denied bool
	}{{hashes[1:], false}, {hashes[1:9], false}, {hashes, true}, {hashes[:3], true}, {draw(random, 1), true}} {
		check := f.NewCheck(30_000)
		add(t, check.Builder, c.asked, 0)
		denied, err := check.Denies(t.Context())
		require.NoError(t, errors.Join(err, check.Close()))
		require.Equal(t, c.denied, denied, len(c.asked))
	}
}

func TestDamageGivesNoAnswerAndReachesNoNewFilter(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(1, 2)), vfs.NewMem()
	hashes, b := draw(random, 5000), NewBuilder(fs, "f", MostPiled)
	add(t, b, hashes, b.NewGroup())
	f := finish(t, b)
	file, err := fs.Open("f")
	require.NoError(t, err)
	whole, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	for at := 0; at < len(whole); at += 97 {
		damaged := slices.Clone(whole)
		if damaged[at] ^= 1; at%2 == 0 {
			damaged = damaged[:at]
		}
		file, err := fs.Create("f", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(damaged)
		require.NoError(t, errors.Join(err, file.Close()))
		if int64(at) >= f.offset(f.shape.blocks()) {
			_, err := Open(fs, "f")
			require.Error(t, err, at)
			continue
		}
		_, err = ask(t, f, hashes)
		require.ErrorIs(t, err, ErrUnreadable, at)
		larger := NewBuilder(fs, "g", 1)
		larger.Absorb(f, func(int) bool { return true })
		require.ErrorIs(t, larger.Write(t.Context(), io.Discard, nil), ErrUnreadable)
	}
}

// BenchmarkNights has the sizes of a fleet's shard.
func BenchmarkNights(b *testing.B) {
	const keys, nights = 470_000, 32
	random, dir := rand.New(rand.NewPCG(1, 2)), b.TempDir()
	hashes := draw(random, keys)
	night := func(name string) *Filter {
		builder := NewBuilder(vfs.Default, dir+"/"+name, keys)
		add(b, builder, hashes, builder.NewGroup())
		return finish(b, builder)
	}
	var singles []*Filter
	for i := range nights {
		hashes = draw(random, keys)
		singles = append(singles, night(fmt.Sprint(i)))
	}
	var all *Filter
	measure := func(name string, keys int, work func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keys), "ns/key")
		})
	}
	measure("make", keys, func() { night("one") })
	measure("absorb", keys*nights, func() {
		builder := NewBuilder(vfs.Default, dir+"/all", 0)
		for _, single := range singles {
			builder.Absorb(single, func(int) bool { return true })
		}
		all = finish(b, builder)
	})
	b.Logf("%.2f bytes a key", float64(all.offset(all.shape.blocks()))/keys/nights)
	hashes = draw(random, keys)
	measure("ask", keys, func() {
		_, err := ask(b, all, hashes)
		require.NoError(b, err)
	})
}
