package lake

import (
	"context"
	"errors"
	"io"

	library "github.com/twmb/avro"

	"bulkhead/internal/bulk/format/avro"
	"bulkhead/internal/bulk/source"
)

// longestBlock bounds one of a manifest, once expanded. Some writers put all its entries into one.
const longestBlock = 64 << 20

// avroFile is the head of a manifest, or of a list of them.
type avroFile struct {
	metadata map[string]string
	schema   *avro.Schema
}

func readAvro[T any](ctx context.Context, r *reader, file source.Object, take func(avroFile, T) error) error {
	return r.read(ctx, file, func(in io.Reader) error {
		data, err := io.ReadAll(in)
		if err != nil {
			return err
		}
		header, err := avro.ReadHeader(data)
		if err != nil {
			return err
		}
		head := avroFile{metadata: header.Metadata}
		if head.schema, err = header.Schema(); err != nil {
			return err
		} else if err := head.schema.CheckModest(); err != nil {
			return err
		}
		codecs := avro.Codecs{Limit: longestBlock}
		defer codecs.Close()
		for data = data[header.Size:]; len(data) > 0; {
			block, err := header.ReadBlock(data)
			if err != nil {
				return err
			} else if block.Data, err = codecs.Expand(&header, block); err != nil {
				return err
			} else if err := decodeBlock(ctx, head, block, take); err != nil {
				return err
			}
			data = data[block.Size:]
		}
		return nil
	})
}

func decodeBlock[T any](ctx context.Context, head avroFile, block avro.Block, take func(avroFile, T) error) (err error) {
	if block.Records > int64(len(block.Data)) {
		return errors.New("a block has more records than bytes")
	}
	for range block.Records {
		var record T
		if err := ctx.Err(); err != nil {
			return err
		} else if block.Data, err = head.schema.Decode(block.Data, &record, library.SkipUnknown()); err != nil {
			return err
		} else if err := take(head, record); err != nil {
			return err
		}
	}
	if len(block.Data) > 0 {
		return errors.New("a block has bytes after its last record")
	}
	return nil
}
