package stage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

// shardRows is one shard's part of 20 million rows.
const shardRows = 400_000

func perRow(b *testing.B, total time.Duration, unit string) {
	b.ReportMetric(float64(total)/float64(b.N)/shardRows, unit+"-ns/row")
}

func BenchmarkShard(b *testing.B) {
	c := shipments(b)
	in := makeInput(c, 1, shardRows)
	for _, memory := range []int64{1 << 30, 16 << 20, 1 << 20} {
		b.Run(fmt.Sprintf("%dMiB", memory>>20), func(b *testing.B) {
			var building, verifying time.Duration
			for b.Loop() {
				out, start := newBuild(b, c, memory, 128), time.Now()
				out.run(b, in)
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

type storedEntry struct{ key, value []byte }

// sortedFiles returns the entries of a shard's files.
func sortedFiles(b *testing.B) (files [][]storedEntry) {
	c := shipments(b)
	out := newBuild(b, c, 1<<30, 2)
	out.run(b, makeInput(c, 1, shardRows))
	for _, file := range out.files {
		sst, err := mvcc.OpenSST(file.Path)
		require.NoError(b, err)
		var entries []storedEntry
		for key, value, ok := sst.Next(); ok; key, value, ok = sst.Next() {
			entries = append(entries, storedEntry{bytes.Clone(key), bytes.Clone(value)})
		}
		require.NoError(b, sst.Close())
		files = append(files, entries)
	}
	return files
}

// BenchmarkLayout writes, scans and probes the same sorted entries in each layout, in memory.
func BenchmarkLayout(b *testing.B) {
	files := sortedFiles(b)
	const byRow, byColumn = sstable.TableFormatPebblev4, sstable.TableFormatPebblev6
	for _, layout := range []struct {
		name        string
		format      sstable.TableFormat
		compression *sstable.CompressionProfile
		kib         int
	}{
		{"rows", byRow, sstable.NoCompression, 32},
		{"rows", byRow, sstable.SnappyCompression, 4},
		{"rows", byRow, sstable.SnappyCompression, 16},
		{"rows", byRow, sstable.SnappyCompression, 32},
		{"rows", byRow, sstable.SnappyCompression, 64},
		{"rows", byRow, sstable.ZstdCompression, 32},
		{"columns", byColumn, sstable.NoCompression, 32},
		{"columns", byColumn, sstable.MinLZCompression, 32},
	} {
		b.Run(fmt.Sprintf("%s/%s/%dKiB", layout.name, layout.compression.Name, layout.kib), func(b *testing.B) {
			measureLayout(b, files, func(o *sstable.WriterOptions) {
				o.TableFormat, o.Compression, o.BlockSize = layout.format, layout.compression, layout.kib<<10
				o.KeySchema = new(colblk.DefaultKeySchema(mvcc.Comparer, 16))
			})
		})
	}
}

func measureLayout(b *testing.B, files [][]storedEntry, change func(*sstable.WriterOptions)) {
	const probes = 2000
	var writing, scanning, probing time.Duration
	var size int64
	var object objstorage.MemObj
	for b.Loop() {
		for i, entries := range files {
			options := mvcc.WriterOptions(i != len(files)-1)
			change(&options)
			object.Abort() // empties it, and keeps its memory
			start := time.Now()
			w := sstable.NewWriter(&object, options)
			for _, e := range entries {
				if err := w.Set(e.key, e.value); err != nil {
					b.Fatal(err)
				}
			}
			require.NoError(b, w.Close())
			writing, size = writing+time.Since(start), size+object.Size()

			reader, err := sstable.NewReader(b.Context(), &object, sstable.ReaderOptions{Comparer: mvcc.Comparer, KeySchemas: sstable.MakeKeySchemas(options.KeySchema)})
			require.NoError(b, err)
			var blocks block.BufferPool
			blocks.Init(4)
			it, err := reader.NewPointIter(b.Context(), sstable.IterOptions{Env: sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &blocks}}})
			require.NoError(b, err)
			start = time.Now()
			n := 0
			for kv := it.First(); kv != nil; kv = it.Next() {
				n++
			}
			scanned := time.Now()
			for range probes {
				it.SeekGE(entries[rand.IntN(n)].key, 0)
			}
			scanning, probing = scanning+scanned.Sub(start), probing+time.Since(scanned)
			require.NoError(b, it.Close())
			require.Len(b, entries, n)
		}
	}
	perRow(b, writing, "write")
	perRow(b, scanning, "scan")
	b.ReportMetric(float64(probing)/float64(b.N*len(files)*probes), "uncached-ns/seek")
	b.ReportMetric(float64(size)/float64(b.N)/shardRows, "B/row")
}
