package exchange

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/segments"

	"github.com/stretchr/testify/require"
)

type partition struct{ shard, stream int }

const shards = 5

var (
	allShards = []int{0, 1, 2, 3, 4}
	layout    = columns.Layout{Key: []columns.Field{columns.Terminated}}
)

// fill writes three outputs, and returns what outputs 0 and 2 hold for each shard and stream.
func fill(t *testing.T, memory int64) (*Outputs, map[partition][]string) {
	o := NewOutputs(&Budget{Limit: memory}, filepath.Join(t.TempDir(), "outputs"))
	want, random := map[partition][]string{}, rand.New(rand.NewPCG(1, 2))
	writers := []*segments.Writer{segments.NewWriter(layout, shards), segments.NewWriter(layout, shards)}
	for task := range 3 {
		draft := o.NewDraft()
		for segment := range 8 {
			var cutter columns.Cutter
			var to []uint16
			for i := range 500 {
				at, key := partition{random.IntN(shards), segment % 2}, fmt.Sprint(task, "/", i, strings.Repeat("x", random.IntN(200)), "\x01")
				cutter.Add([]byte(key), nil)
				if to = append(to, uint16(at.shard)); task != 1 {
					want[at] = append(want[at], key)
				}
			}
			writers[segment%2].Add(cutter.Cut(layout), to)
			require.NoError(t, draft.Add(segment%2, writers[segment%2].Seal()))
		}
		draft.Seal(plan.OutputID(task))
		draft.Close()
	}
	return o, want
}

func collectInto(t *testing.T, got map[partition][]string) Receiver {
	return func(e Entries) error {
		at := partition{e.Shard, e.Stream}
		return segments.Read(t.Context(), layout, []segments.Part{e.Part}, func(b *columns.Batch, _ []int) error {
			for i := range b.Len {
				got[at] = append(got[at], string(columns.AppendEntry(nil, b.Key(), i)))
			}
			return nil
		})
	}
}

func send(t *testing.T, o *Outputs, ids ...plan.OutputID) *bytes.Buffer {
	var network bytes.Buffer
	require.NoError(t, o.Send(&network, ids, allShards))
	return &network
}

func TestBuildersGetExactlyTheNamedOutputs(t *testing.T) {
	for _, memory := range []int64{0, 1 << 10, 1 << 20, 1 << 30} {
		o, want := fill(t, memory)
		var held int64
		for _, blocks := range o.blocks {
			for _, b := range blocks {
				held += int64(cap(b.data) + cap(b.index))
			}
		}
		require.LessOrEqual(t, held, memory)
		require.Equal(t, held, o.budget.used.Load())
		remote, local := map[partition][]string{}, map[partition][]string{}
		require.NoError(t, Receive(send(t, o, 0, 2), allShards, collectInto(t, remote)))
		require.NoError(t, o.Deliver([]plan.OutputID{0, 2}, allShards, collectInto(t, local)))
		require.Equal(t, want, remote)
		require.Equal(t, want, local)
		require.NoError(t, o.Close())
		require.Zero(t, o.budget.used.Load())
		require.NoFileExists(t, o.path)
	}
}

func TestInboxKeepsOnlyWholeOutputs(t *testing.T) {
	o, want := fill(t, 1<<30)
	all := send(t, o, 0, 1, 2).Bytes()
	for name, c := range map[string]struct {
		memory int
		stream []byte
		err    error
	}{
		"full": {len(all), all, ErrFull},
		"cut":  {1 << 30, all[:len(all)-1], io.ErrUnexpectedEOF},
	} {
		budget := &Budget{Limit: int64(c.memory)}
		inbox := NewInbox(budget, allShards)
		outputs, err := inbox.Collect(bytes.NewReader(c.stream), func() error { return nil })
		require.ErrorIs(t, err, c.err, name)
		require.Equal(t, 2, outputs, name)
		got := map[partition][]string{}
		for _, shard := range allShards {
			lacking, err := inbox.Deliver([]plan.OutputID{0, 2}, shard, collectInto(t, got))
			require.NoError(t, err)
			require.Equal(t, []plan.OutputID{2}, lacking)
		}
		require.NoError(t, Receive(send(t, o, 2), allShards, collectInto(t, got)))
		require.Equal(t, want, got)
		inbox.Close()
		require.Zero(t, budget.used.Load())
	}
}

func TestFlippedBitOnDiskIsNoticed(t *testing.T) {
	o, _ := fill(t, 0)
	spilled, err := os.ReadFile(o.path)
	require.NoError(t, err)
	// One place in the entries, and all of the last block's index.
	places := []int{len(spilled) / 2}
	for back := range shards*slotSize + offsetSize {
		places = append(places, len(spilled)-1-back)
	}
	for _, at := range places {
		spilled[at] ^= 4
		require.NoError(t, os.WriteFile(o.path, spilled, 0o600))
		err = o.Send(io.Discard, []plan.OutputID{0, 1, 2}, allShards)
		require.True(t, fault.Is(err, fault.Corrupt), "byte %d: %v", at, err)
		spilled[at] ^= 4
	}
}

func TestAnInboxForwardsOnlyTheShardsThatItCollected(t *testing.T) {
	o, want := fill(t, 1<<30)
	owned, goOn := []int{1, 3}, func() error { return nil }
	var network bytes.Buffer
	require.NoError(t, o.Send(&network, []plan.OutputID{0, 1}, owned))
	owner := NewInbox(&Budget{Limit: 1 << 30}, owned)
	_, err := owner.Collect(&network, goOn)
	require.NoError(t, err)

	got := map[partition][]string{}
	for _, shard := range allShards {
		require.NoError(t, owner.Forward(&network, shard))
		guest := NewInbox(&Budget{Limit: 1 << 30}, []int{shard})
		_, err := guest.Collect(&network, goOn)
		require.NoError(t, err)
		lacking, err := guest.Deliver([]plan.OutputID{0, 2}, shard, collectInto(t, got))
		require.NoError(t, err)
		require.Equal(t, slices.Contains(owned, shard), len(lacking) == 1)
		require.NoError(t, o.Deliver(lacking, []int{shard}, collectInto(t, got)))
	}
	require.Equal(t, want, got)
}

func TestInboxKeepsACodebookThatComesAgainOnce(t *testing.T) {
	o, _ := fill(t, 1<<30)
	inbox, ids := NewInbox(&Budget{Limit: 1 << 30}, allShards), []plan.OutputID{0, 1, 2}
	for _, id := range ids {
		_, err := inbox.Collect(send(t, o, id), func() error { return nil })
		require.NoError(t, err)
	}
	codebooks := map[*segments.Codebook]bool{}
	_, err := inbox.Deliver(ids, 0, func(e Entries) error { codebooks[e.Codebook] = true; return nil })
	require.NoError(t, err)
	require.NotEmpty(t, codebooks)
	require.LessOrEqual(t, len(codebooks), 2, "one for each writer")
}

func TestAFrameThatStaysIsSentOnce(t *testing.T) {
	o, _ := fill(t, 1<<30)
	frames, sent := map[string]bool{}, map[*byte]bool{}
	require.NoError(t, Receive(send(t, o, 0, 1, 2), allShards, func(e Entries) error {
		frames[string(e.Frame)], sent[&e.Frame[0]] = true, true
		return nil
	}))
	require.LessOrEqual(t, len(sent), 2*len(frames), "once for each writer")
}

func TestOutputsThatAreSealedDuringAPauseBringTheWordsThatCodebooksHaveGained(t *testing.T) {
	o, writer := NewOutputs(&Budget{Limit: 1 << 30}, filepath.Join(t.TempDir(), "outputs")), segments.NewWriter(layout, shards)
	want := map[partition][]string{}
	seal := func(id plan.OutputID) {
		var cutter columns.Cutter
		for i := range 500 {
			key := fmt.Sprintf("%c%c\x01", 'a'+rune(id), 'a'+rune(i%3))
			if cutter.Add([]byte(key), nil); id > 0 {
				want[partition{}] = append(want[partition{}], key)
			}
		}
		writer.Add(cutter.Cut(layout), make([]uint16, 500))
		draft := o.NewDraft()
		require.NoError(t, draft.Add(0, writer.Seal()))
		draft.Seal(id)
	}
	seal(0)
	seal(1)
	var network bytes.Buffer
	require.NoError(t, o.SendAround(&network, 1, allShards, func() {
		require.Positive(t, network.Len(), "what is there does not wait")
		seal(2)
		seal(3)
	}))
	got := map[partition][]string{}
	require.NoError(t, Receive(&network, allShards, collectInto(t, got)))
	require.Equal(t, want, got)
}
