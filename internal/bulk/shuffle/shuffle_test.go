package shuffle

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/runs"
)

// fill writes three outputs, and returns what outputs 0 and 2 hold for each shard and stream.
func fill(t *testing.T, memory int64) (*Outputs, map[Frame][]string) {
	o := New(Config{Shards: 5, Streams: 2, Budget: &Budget{Limit: memory}, Path: filepath.Join(t.TempDir(), "outputs")})
	want, random := map[Frame][]string{}, rand.New(rand.NewPCG(1, 2))
	for task := range 3 {
		w := o.NewWriter(64 << 10)
		for i := range 4000 {
			at, key, value := Frame{Shard: random.IntN(5), Stream: random.IntN(2)}, fmt.Sprint(task, "/", i), make([]byte, random.IntN(200))
			if i == 7 {
				value = make([]byte, 2*frameSize)
			}
			require.NoError(t, w.Add(at.Stream, append(codec.AppendPrefix(nil, at.Shard, 1, 1), key...), value))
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

func TestBuildersGetExactlyTheNamedOutputs(t *testing.T) {
	for _, memory := range []int64{0, 1 << 20, 1 << 30} {
		o, want := fill(t, memory)
		var network bytes.Buffer
		require.NoError(t, o.Send(&network, []int{0, 2}, []int{0, 1, 2, 3, 4}))
		got := map[Frame][]string{}
		require.NoError(t, Receive(&network, func(frame Frame, fill func([]byte) error) error {
			buffer := make([]byte, frame.Size)
			err := fill(buffer)
			frame.Size = 0
			for key, value, rest := runs.Next(buffer); key != nil; key, value, rest = runs.Next(rest) {
				got[frame] = append(got[frame], string(key)+string(value))
			}
			return err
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
	spilled[len(spilled)/2] ^= 4
	require.NoError(t, os.WriteFile(o.Path, spilled, 0o600))
	err = o.Send(new(bytes.Buffer), []int{0, 1, 2}, []int{0, 1, 2, 3, 4})
	require.True(t, fault.Is(err, fault.Corrupt), err)
}
