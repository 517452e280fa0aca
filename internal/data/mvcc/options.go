package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"bulkhead/internal/base/headroom"
)

// The formats are fixed, so that upgrading Pebble never changes what is on disk.
// Blocks are laid out by row: Snappy then folds an entry's lengths, version and
// trailer into one back reference, which beats Pebble's columns on size.
const (
	storeFormat     = pebble.FormatTableFormatV6
	tableFormat     = sstable.TableFormatPebblev4
	blockSize       = 32 << 10
	restartInterval = 32
)

// The files of an unpacked index overlap all earlier ones, so merging them
// at once would rewrite the whole index each time. Instead they stay as they
// were ingested, stacked in L0, until stackDepth of them can be merged together.
const (
	stackDepth = 16
	// baseLevelBytes is about what such a stack holds. A store below it has no
	// level between L0 and L6, where an ingested file would land and be pushed on.
	baseLevelBytes = 4 << 30
)

// RunBlockSize holds a few pages or one filter, and is what a point read fetches from a run.
const RunBlockSize = 16 << 10

// DataEnd is above the keys of every shard's tables. From it on lies the
// shards' own state, which changes with every write.
const DataEnd = "\xFF\x00"

// PackedStart is above that state. From it on lie the runs that loads brought.
const PackedStart = "\xFF\x02"

// memoryPerCompaction is for a block of each of its files, which may all hold very long rows.
const memoryPerCompaction = 32 << 20

// memoryPerSublevel keeps a small store's stack low, since a compaction holds a block of each file in it.
const memoryPerSublevel = 8 << 20

// memoryForValueBlocks is what a store needs to set old versions apart from the newest, which speeds up scans.
// Pebble holds all of a file's old versions in memory until it closes the file.
const memoryForValueBlocks = 256 << 20

// StoreOptions returns the options for one opening of a node's store, whose block cache and
// memtables together take about the given number of bytes.
func StoreOptions(memory int64) *pebble.Options {
	memTable := min(max(memory/8, 1<<20), 64<<20)
	compactions := max(1, min(runtime.GOMAXPROCS(0)/8, int(memory/memoryPerCompaction)))
	depth := min(max(int(memory/memoryPerSublevel), 2), stackDepth)
	o := &pebble.Options{
		Comparer:           Comparer,
		FormatMajorVersion: storeFormat,
		Logger:             Logger{},
		FS:                 vfs.Default, // Pebble's own choice adds tickers, which an idle node cannot afford
		// Pebble charges its memtables to the cache.
		CacheSize:                   max(memory, 4*memTable),
		MemTableSize:                uint64(memTable),
		MemTableStopWritesThreshold: 4,
		MaxOpenFiles:                8192,
		MaxManifestFileSize:         1 << 20, // a sweep fills it, to be rid of the deleted keys that it quotes

		L0CompactionThreshold:      2 * depth, // Pebble counts each sublevel twice
		L0CompactionFileThreshold:  math.MaxInt32,
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              baseLevelBytes,
		FlushSplitBytes:            baseLevelBytes / 8,
		CompactionConcurrencyRange: func() (int, int) { return 1, compactions },
	}
	o.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{newVersionsCollector}
	o.TargetFileSizes[0] = 32 << 20
	o.Levels[0] = pebble.LevelOptions{
		BlockSize:            RunBlockSize, // so that compacted runs are read as cheaply as new ones
		BlockRestartInterval: restartInterval,
		FilterPolicy:         Filter{},
		Compression:          func() *sstable.CompressionProfile { return sstable.SnappyCompression },
	}
	// Pebble's usual scheduler without its ticker. It still starts a compaction whenever one is due or another ends.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	o.Experimental.EnableColumnarBlocks = func() bool { return false }
	// Every conflict check reads through the whole stack, which must not set off its compaction.
	o.Experimental.ReadSamplingMultiplier = -1
	o.Experimental.SpanPolicyFunc = func(first []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: memory < memoryForValueBlocks}, fileLimit(first), nil
	}
	return o
}

// Package packed lays out a run's keys: PackedStart, the index, the run, and a byte for the kind of record.
const (
	IndexKeyLen = len(PackedStart) + 10
	RunKeyLen   = IndexKeyLen + 12
	// The kinds from FirstNoteKind to LastNoteKind describe a run, and may be written long after its pages.
	FirstNoteKind, LastNoteKind = 'h', 'v'
	// MaskArea is above the first byte of every version. After it lie the masks of all of an index's runs.
	MaskArea = 0xFE
)

// fileLimit is where a file that begins with a key must end, or nil. Compacting a file rewrites all that lies between
// its first key and its last. So no file spans two areas, the runs of two indexes, or runs and masks. And a note about
// one run does not share a file with later runs.
func fileLimit(first []byte) []byte {
	key, _ := Decode(first)
	switch {
	case string(key) < DataEnd:
		return Bare([]byte(DataEnd))
	case string(key) < PackedStart:
		return Bare([]byte(PackedStart))
	case len(key) > IndexKeyLen && key[IndexKeyLen] == MaskArea:
		return Bare(append(key[:IndexKeyLen:IndexKeyLen], MaskArea+1))
	case len(key) > RunKeyLen && FirstNoteKind <= key[RunKeyLen] && key[RunKeyLen] <= LastNoteKind:
		return Bare(append(key[:RunKeyLen:RunKeyLen], LastNoteKind+1))
	case len(key) > IndexKeyLen && key[IndexKeyLen] < MaskArea:
		return Bare(append(key[:IndexKeyLen:IndexKeyLen], MaskArea))
	}
	// A range deletion begins here. Cutting it at each index would never end, since there are 2^64 of them.
	if shard, packed := bytes.CutPrefix(key, []byte(PackedStart)); packed && len(shard) >= 2 && shard[0] < 0xFF {
		return Bare(binary.BigEndian.AppendUint16([]byte(PackedStart), binary.BigEndian.Uint16(shard)+1))
	}
	return nil
}

// WriterOptions returns the options of an SST that a store will ingest.
func WriterOptions() sstable.WriterOptions {
	return sstable.WriterOptions{
		Comparer:             Comparer,
		TableFormat:          tableFormat,
		BlockSize:            blockSize,
		BlockRestartInterval: restartInterval,
		Compression:          sstable.SnappyCompression,
		FilterPolicy:         Filter{},
		DisableValueBlocks:   true,
	}
}

// Logger sends Pebble's messages to slog.
type Logger struct{}

// Infof logs at debug level: Pebble reports routine work with it.
func (Logger) Infof(format string, args ...any) { slog.Debug(fmt.Sprintf(format, args...)) }

// Errorf logs an error.
func (Logger) Errorf(format string, args ...any) { slog.Error(fmt.Sprintf(format, args...)) }

// Fatalf ends the process, as Pebble requires.
func (Logger) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if err, ok := arg.(error); ok && headroom.Exhausted(err) {
			headroom.End(err)
		}
	}
	panic(fmt.Sprintf(format, args...))
}
