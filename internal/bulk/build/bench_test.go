package build

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/segments"

	"github.com/stretchr/testify/require"
)

// shardRows is one shard's part of 20 million rows.
const shardRows = 400_000

func perRow(b *testing.B, total time.Duration, unit string) {
	b.ReportMetric(float64(total)/float64(b.N)/shardRows, unit+"-ns/row")
}

func BenchmarkShard(b *testing.B) {
	c := shipments(b)
	in := makeInput(c, 1, shardRows)
	parts := in.parts(c)
	for _, memory := range []int64{1 << 30, 16 << 20, 1 << 20} {
		b.Run(fmt.Sprintf("%dMiB", memory>>20), func(b *testing.B) {
			var building, verifying time.Duration
			for b.Loop() {
				out, start := newBuild(b, c, memory, 128), time.Now()
				out.runParts(b, parts)
				built := time.Now()
				require.NoError(b, out.verify(b, in))
				building, verifying = building+built.Sub(start), verifying+time.Since(built)
				b.ReportMetric(float64(out.bytes)/shardRows, "B/row")
				for _, file := range out.files {
					require.NoError(b, os.Remove(file.Path))
				}
			}
			perRow(b, building, "build")
			perRow(b, verifying, "verify")
		})
	}
}

// BenchmarkNode is one node's part of a night on 400, from batches of rows on: it partitions them among
// 3,200 shards, and then builds and verifies one shard from as many small parts, of 1,200 writers.
func BenchmarkNode(b *testing.B) {
	const shards, rowsOfShard, segmentMemory, writers, batchesOfTask = 3200, 470_000, 9 << 20, 1200, 250
	one := shipments(b)
	var batches []*columns.Batch
	for _, frame := range makeInput(one, 1, rowsOfShard).frames[rows] {
		batches = append(batches, batchOf(one, rows, frame))
	}
	var partitioning, building, verifying time.Duration
	for b.Loop() {
		start, parts := time.Now(), new(allParts)
		p := encode.NewPartitioner(codec.New(one.Schema.WithShards(shards)), []int{rows, byTracking})
		p.Memory = segmentMemory
		for task := range slices.Chunk(batches, batchesOfTask) {
			for _, batch := range task {
				require.NoError(b, p.Add(batch, encode.AnyShard, parts))
			}
			require.NoError(b, p.Flush(parts))
		}
		partitioning += time.Since(start)
		parts.dealTo(writers)
		partitioned, out := time.Now(), newBuild(b, one, 1<<30, 2)
		out.runParts(b, parts.of)
		built := time.Now()
		_, err := verify.Files(b.Context(), one, 0, version, out.files)
		require.NoError(b, err)
		building, verifying = building+built.Sub(partitioned), verifying+time.Since(built)
		b.ReportMetric(float64(parts.bytes)/rowsOfShard, "sent-B/row")
		b.ReportMetric(float64(out.bytes)/rowsOfShard, "stored-B/row")
		for _, file := range out.files {
			require.NoError(b, os.Remove(file.Path))
		}
	}
	for name, total := range map[string]time.Duration{"partition": partitioning, "build": building, "verify": verifying} {
		b.ReportMetric(float64(total)/float64(b.N)/rowsOfShard, name+"-ns/row")
	}
}

// allParts takes every shard's part for one shard's.
type allParts struct {
	of    [2][]segments.Part
	bytes int
}

func (a *allParts) Add(stream int, s *segments.Segment) error {
	a.bytes += len(s.Data)
	for shard := range s.Ends {
		part := s.Part(shard)
		part.SetData(part.Data) // as when it is received
		a.of[stream] = append(a.of[stream], part)
	}
	return nil
}

// dealTo makes the parts look as if they had come from so many writers.
func (a *allParts) dealTo(writers int) {
	for _, parts := range a.of {
		slices.SortStableFunc(parts, func(a, b segments.Part) int { return bytes.Compare(a.Frame, b.Frame) })
		for own := range slices.Chunk(parts, len(parts)/writers) {
			codebook, frame := segments.NewCodebook(slices.Clone(own[0].Codebook.Bytes())), []byte{}
			for i := range own {
				if !bytes.Equal(frame, own[i].Frame) {
					frame = slices.Clone(own[i].Frame)
				}
				own[i].Codebook, own[i].Frame = codebook, frame
			}
		}
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(parts), reflect.Swapper(parts))
	}
}
