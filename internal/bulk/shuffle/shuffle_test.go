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
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/runs"
)

type partition struct{ shard, stream int }

// fill writes three outputs, and returns what outputs 0 and 2 hold for each shard and stream.
func fill(t *testing.T, memory int64) (*Outputs, map[partition][]string) {
	o := New(Config{Shards: 5, Streams: make([]pages.Layout, 2), Budget: &Budget{Limit: memory}, Path: filepath.Join(t.TempDir(), "outputs")})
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

func transfer(t *testing.T, o *Outputs, req Request) (got map[partition][]string, size int) {
	var network bytes.Buffer
	require.NoError(t, o.Send(&network, req))
	got, size = map[partition][]string{}, network.Len()
	require.NoError(t, Receive(&network, func(frame Frame) error {
		at := partition{frame.Shard, frame.Stream}
		for key, value, rest := runs.Next(frame.Entries); key != nil; key, value, rest = runs.Next(rest) {
			got[at] = append(got[at], string(key)+string(value))
		}
		return nil
	}))
	return got, size
}

func TestPackingHalvesUnsortedEntriesWithRepeatedKeys(t *testing.T) {
	layout := pages.Layout{Key: []pages.Field{pages.Terminated}}
	o := New(Config{Shards: 1, Streams: []pages.Layout{layout}, Budget: &Budget{Limit: 1 << 30}})
	w, random := o.NewWriter(64<<10), rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		require.NoError(t, w.Add(0, fmt.Appendf(codec.AppendPrefix(nil, 0, 1, 1), "INV-%012d\x01", random.IntN(5000)), nil))
	}
	id, _, err := w.Finish()
	require.NoError(t, err)
	req := Request{Outputs: []int{id}, Shards: []int{0}}
	want, plain := transfer(t, o, req)
	req.Packed = true
	got, packed := transfer(t, o, req)
	require.Equal(t, want, got)
	require.Less(t, packed, plain/2)
}

func TestBuildersGetExactlyTheNamedOutputs(t *testing.T) {
	for _, memory := range []int64{0, 1 << 10, 1 << 20, 1 << 30} {
		o, want := fill(t, memory)
		require.LessOrEqual(t, held(o), memory)
		require.Equal(t, held(o), o.Budget.used.Load())
		for _, packed := range []bool{false, true} {
			got, _ := transfer(t, o, Request{Outputs: []int{0, 2}, Shards: []int{0, 1, 2, 3, 4}, Packed: packed})
			require.Equal(t, want, got)
		}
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
	for back := range o.Shards*len(o.Streams)*slotSize + offsetSize {
		places = append(places, len(spilled)-1-back)
	}
	for _, at := range places {
		spilled[at] ^= 4
		require.NoError(t, os.WriteFile(o.Path, spilled, 0o600))
		err = o.Send(io.Discard, Request{Outputs: []int{0, 1, 2}, Shards: []int{0, 1, 2, 3, 4}})
		require.True(t, fault.Is(err, fault.Corrupt), "byte %d: %v", at, err)
		spilled[at] ^= 4
	}
}
