package shuffle

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/runs"
)

type partition struct{ shard, stream int }

// fill writes three outputs, and returns what outputs 0 and 2 hold for each shard and stream.
func fill(t *testing.T, memory int64) (*Outputs, map[partition][]string) {
	o := New(Config{Shards: 5, Streams: 2, Budget: &Budget{Limit: memory}, Path: filepath.Join(t.TempDir(), "outputs")})
	want, random := map[partition][]string{}, rand.New(rand.NewPCG(1, 2))
	for task := range 3 {
		w := o.NewWriter(64 << 10)
		for i := range 4000 {
			at, key, value := partition{random.IntN(5), random.IntN(2)}, fmt.Sprint(task, "/", i), make([]byte, random.IntN(200))
			if i == 7 {
				value = make([]byte, 2*frameSize)
			}
			require.NoError(t, w.Add(at.stream, append(codec.AppendPrefix(nil, at.shard, 1, 1), key...), value))
			if task != 1 {
				want[at] = append(want[at], key+string(value))
			}
		}
		id, _, err := w.Finish()
		require.NoError(t, err)
		require.Equal(t, task, id)
		w.Close()
	}
	return o, want
}

// held is the memory of the blocks, their indexes included.
func held(o *Outputs) (n int64) {
	for _, b := range slices.Concat(o.outputs...) {
		n += int64(cap(b.data) + cap(b.index))
	}
	return n
}

func TestBuildersGetExactlyTheNamedOutputs(t *testing.T) {
	for _, memory := range []int64{0, 1 << 10, 1 << 20, 1 << 30} {
		o, want := fill(t, memory)
		require.LessOrEqual(t, held(o), memory)
		require.Equal(t, held(o), o.Budget.used.Load())
		var network bytes.Buffer
		require.NoError(t, o.Send(&network, []int{0, 2}, []int{0, 1, 2, 3, 4}))
		got := map[partition][]string{}
		require.NoError(t, Receive(&network, func(frame Frame) error {
			at := partition{frame.Shard, frame.Stream}
			for key, value, rest := runs.Next(frame.Entries); key != nil; key, value, rest = runs.Next(rest) {
				got[at] = append(got[at], string(key)+string(value))
			}
			return nil
		}))
		require.Equal(t, want, got)
		require.NoError(t, o.Close())
		require.Zero(t, o.Budget.used.Load())
		require.NoFileExists(t, o.Path)
	}
}

func TestFlippedBitOnDiskIsNoticed(t *testing.T) {
	o, _ := fill(t, 0)
	spilled, err := os.ReadFile(o.Path)
	require.NoError(t, err)
	// One place in the entries, and all of the last block's index.
	places := []int{len(spilled) / 2}
	for back := range o.Shards*o.Streams*slotSize + offsetSize {
		places = append(places, len(spilled)-1-back)
	}
	for _, at := range places {
		spilled[at] ^= 4
		require.NoError(t, os.WriteFile(o.Path, spilled, 0o600))
		err = o.Send(io.Discard, []int{0, 1, 2}, []int{0, 1, 2, 3, 4})
		require.True(t, fault.Is(err, fault.Corrupt), "byte %d: %v", at, err)
		spilled[at] ^= 4
	}
}
