package shard

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

type inMemoryFile struct{ bytes.Buffer }

func (*inMemoryFile) Close() error { return nil }

// prepareBatch takes names that ascend.
func (r *rig) prepareBatch(names ...string) *Load {
	load := r.claim(false)
	var file inMemoryFile
	w := packed.NewInlineWriter(&file, packed.Target{Prefix: key(""), Version: load.Version, Filtered: true})
	for _, name := range names {
		require.NoError(r.t, w.Add([]byte(name), []byte("loaded")))
	}
	require.NoError(r.t, w.Close())
	load.Job, load.Shared, load.Inline = uint64(r.revision), true, true
	load.Files, load.Contents = []LoadFile{{Index: unique, Unique: !r.unfiltered}}, [][]byte{file.Bytes()}
	r.prepare(load)
	return load
}

// publishBatch returns the entry that links it.
func (r *rig) publishBatch(load *Load) Command {
	r.revision++
	r.lastLoad = mvcc.At(r.revision, 0)
	return Command{End: &End{Load: load.ID(), Published: true, Version: r.lastLoad}}
}

func TestOnlyAReadThatMayMeetABatchWaitsForItsLink(t *testing.T) {
	for _, isUnique := range []bool{true, false} {
		r := newRig(t)
		r.unfiltered = !isUnique
		r.write(put("a", "written"))
		link := r.publishBatch(r.prepareBatch("b", "c"))

		_, _, err := r.Get(t.Context(), r.snapshot(), key("a"))
		_, waits := errors.AsType[*Blocked](err)
		require.Equal(t, !isUnique, waits, "only unique keys have hashes")
		_, _, err = r.Get(t.Context(), r.snapshot(), key("c"))
		require.NotNil(t, r.blocked(err).Load)
		_, err = r.GetSome(t.Context(), r.snapshot(), nil, [][]byte{key("a"), key("b")})
		require.NotNil(t, r.blocked(err).Load)
		_, err = r.scan(Read{Snapshot: r.snapshot(), Spans: []Span{{key("a"), key("z")}}})
		require.NotNil(t, r.blocked(err).Load)

		r.do(link)
		r.sees(r.snapshot(), "a=written", "b=loaded", "c=loaded")
	}
}

func TestPreparedBatchesOutlastARestartWithTheirEpochs(t *testing.T) {
	r := newRig(t)
	first, second := r.prepareBatch("a"), r.prepareBatch("b")
	adopted := *first
	adopted.Epoch, adopted.Contents = 2, second.Contents
	r.prepare(&adopted)
	require.NoError(t, r.Sync())
	r.crash()

	require.ErrorContains(t, r.do(Command{Prepare: first}).Err, "epoch 1")
	require.NotNil(t, r.blocked(r.try(put("b", "written"))).Load)
	r.end(second, false)
	r.do(r.publishBatch(first))
	require.NoError(t, r.Sync())
	r.crash()
	require.Empty(t, r.Prepared(testShard))
	r.sees(r.snapshot(), "a=loaded")
}

func TestEveryKeyOfALargeBatchIsChecked(t *testing.T) {
	r := newRig(t)
	names := make([]string, 3*probeChunk/100)
	for i := range names {
		names[i] = fmt.Sprintf("%0100d", i)
	}
	first, middle, last := names[0], names[len(names)/2], names[len(names)-1]
	r.write(put(first, "written"), put(last, "written"))
	r.do(r.publishBatch(r.prepareBatch(middle)))
	require.Equal(t, []string{first, middle, last}, r.conflicts(r.prepareBatch(names...)))
	require.NotNil(t, r.blocked(r.try(put(names[len(names)-2], "written"))).Load)
}
