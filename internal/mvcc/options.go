package mvcc

import (
	"fmt"
	"log/slog"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// storeFormat is fixed, so that upgrading Pebble never changes what is on disk.
	storeFormat = pebble.FormatTableFormatV6
	blockSize   = 32 << 10
	filter      = bloom.FilterPolicy(10)
)

// StoreOptions returns the options of a node's store, whose block cache and
// memtables together take about the given number of bytes.
func StoreOptions(memory int64) *pebble.Options {
	memTable := min(max(memory/8, 1<<20), 64<<20)
	o := &pebble.Options{
		Comparer:           Comparer,
		FormatMajorVersion: storeFormat,
		KeySchema:          keySchema.Name,
		KeySchemas:         sstable.MakeKeySchemas(&keySchema),
		Logger:             Logger{},
		// Pebble charges its memtables to the cache.
		CacheSize:                   max(memory, 4*memTable),
		MemTableSize:                uint64(memTable),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       16,
		L0StopWritesThreshold:       1000,
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/8) },
	}
	o.Levels[0] = pebble.LevelOptions{
		BlockSize:    blockSize,
		FilterPolicy: filter,
		Compression:  func() *sstable.CompressionProfile { return sstable.MinLZCompression },
	}
	o.TargetFileSizes[0] = 16 << 20
	return o
}

// WriterOptions returns the options of an SST that a store will ingest.
// Files of unique keys should be filtered: every later load probes them.
func WriterOptions(filtered bool) sstable.WriterOptions {
	o := sstable.WriterOptions{
		Comparer:           Comparer,
		TableFormat:        storeFormat.MaxTableFormat(),
		KeySchema:          &keySchema,
		BlockSize:          blockSize,
		Compression:        sstable.NoCompression,
		DisableValueBlocks: true,
	}
	if filtered {
		o.FilterPolicy = filter
	}
	return o
}

// Logger sends Pebble's messages to slog.
type Logger struct{}

// Infof logs at debug level: Pebble reports routine work with it.
func (Logger) Infof(format string, args ...any) { slog.Debug(fmt.Sprintf(format, args...)) }

// Errorf logs an error.
func (Logger) Errorf(format string, args ...any) { slog.Error(fmt.Sprintf(format, args...)) }

// Fatalf ends the process, as Pebble requires.
func (Logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
