package lake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	library "github.com/twmb/avro"

	"bulkhead/internal/bulk/format/avro"
	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
)

// These bound a manifest's block, once expanded. Some writers put all its entries into one.
const usualBlock, longestBlock = 128 << 10, 64 << 20

// avroFile is the head of a manifest, or of a list of them.
type avroFile struct {
	metadata map[string]string
	schema   *avro.Schema
	meter    *weight.Meter
}

// readAvro gives begin the file's head before it decodes any record, since a schema may make a few bytes stand for a huge one.
func readAvro[T any](ctx context.Context, r *reader, file source.Object, begin func(avroFile) error, take func(T) error) error {
	return r.read(ctx, file, func(in io.Reader, meter *weight.Meter) error {
		if err := meter.Add(file.Size); err != nil {
			return err
		}
		data := make([]byte, file.Size)
		if _, err := io.ReadFull(in, data); err != nil {
			return err
		} else if _, err := io.CopyN(io.Discard, in, 1); err != io.EOF { //nolint:errorlint // a store's checksum is judged at the end
			return cmp.Or(err, errors.New("it is longer than its size"))
		}
		header, err := avro.ReadHeader(data)
		if err != nil {
			return err
		}
		head := avroFile{metadata: header.Metadata, meter: meter}
		if head.schema, err = header.Schema(meter); err != nil {
			return err
		} else if err := head.schema.CheckModest(); err != nil {
			return err
		}
		blocks := expander{Codecs: avro.Codecs{Limit: usualBlock}, header: &header, meter: meter}
		defer blocks.Close()
		for rest := data[header.Size:]; len(rest) > 0; {
			block, err := header.ReadBlock(rest)
			if err == nil && len(rest) == len(data)-header.Size {
				err = begin(head)
			}
			if err != nil {
				return err
			} else if block.Data, err = blocks.expand(block); err != nil {
				return err
			} else if err := decodeBlock(ctx, head, block, take); err != nil {
				return err
			}
			rest = rest[block.Size:]
		}
		return nil
	})
}

// expander raises its limit as a file's blocks need it, so that a usual manifest takes no lease.
type expander struct {
	avro.Codecs
	header *avro.Header
	meter  *weight.Meter
}

func (e *expander) expand(block avro.Block) ([]byte, error) {
	const copies = 4 // in a buffer as it grows, and in a record's strings
	for {
		data, err := e.Expand(e.header, block)
		if err == nil && int64(len(data)) <= e.Limit {
			return data, nil
		} else if e.Limit >= longestBlock {
			return nil, cmp.Or(err, errors.New("a block is too long"))
		}
		if refusal := e.meter.Add(copies * e.Limit); refusal != nil {
			return nil, fmt.Errorf("a block is damaged, or %w", refusal)
		}
		e.Close() // Zstandard's keeps its first limit
		e.Limit *= 2
	}
}

func decodeBlock[T any](ctx context.Context, head avroFile, block avro.Block, take func(T) error) (err error) {
	if block.Records > int64(len(block.Data)) {
		return errors.New("a block has more records than bytes")
	}
	for range block.Records {
		var record T
		if err := ctx.Err(); err != nil {
			return err
		} else if block.Data, err = head.schema.Decode(block.Data, &record, library.SkipUnknown()); err != nil {
			return err
		} else if err := take(record); err != nil {
			return err
		}
	}
	if len(block.Data) > 0 {
		return errors.New("a block has bytes after its last record")
	}
	return nil
}
