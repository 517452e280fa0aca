package export

import (
	"io"
	"math/big"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

const (
	// groupBytes of values end a row group, which the library holds in memory.
	groupBytes = 16 << 20
	// batchBytes of values go to the library at a time.
	batchBytes = 64 << 10
	// Memory is about the most that a Writer takes, unless its rows are very long.
	Memory = groupBytes + 8<<20
	// int64Digits is the precision up to which a DECIMAL is an INT64.
	int64Digits = 18
)

var parquetCodecs = map[string]compress.Codec{"none": &parquet.Uncompressed, "snappy": &parquet.Snappy, "gzip": &parquet.Gzip, "zstd": &parquet.Zstd}

type parquetEncoder struct {
	table  *schema.Table
	writer *parquet.GenericWriter[any]
	// batch has each visible column's values that the library has not had yet, and text their bytes.
	batch            [][]parquet.Value
	text             []byte
	inBatch, inGroup int
}

// orderedGroup keeps the table's order of columns. A parquet.Group sorts them by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

func newParquetEncoder(out io.Writer, table *schema.Table, compression string) *parquetEncoder {
	root := orderedGroup{Group: parquet.Group{}}
	const largestPage, leastPage = 256 << 10, 4 << 10
	options := []parquet.WriterOption{
		parquet.Compression(parquetCodecs[compression]), parquet.DataPageVersion(1), parquet.DefaultEncoding(&parquet.Plain),
		parquet.PageBufferSize(min(max(groupBytes/4/len(table.Visible), leastPage), largestPage)), parquet.DataPageStatistics(false),
	}
	for _, position := range table.Visible {
		column := &table.Columns[position]
		node := parquetType(&column.Type)
		if column.Nullable {
			node = parquet.Optional(node)
		}
		if node.Type().Kind() == parquet.ByteArray { // the footer would hold two values for each group, however long
			options = append(options, parquet.SkipPageBounds(column.Name))
		}
		root.Group[column.Name] = node
		root.fields = append(root.fields, parquet.Group{column.Name: node}.Fields()...)
	}
	writer := parquet.NewGenericWriter[any](out, append(options, parquet.NewSchema(table.Name, root))...)
	return &parquetEncoder{table: table, writer: writer, batch: make([][]parquet.Value, len(table.Visible))}
}

// parquetType makes text of a TIME, since Parquet's own cannot be negative or pass a day.
func parquetType(t *schema.Type) parquet.Node {
	switch {
	case t.Kind == schema.Int && t.Unsigned && t.Bits == 64:
		return parquet.Uint(64)
	case t.Kind == schema.Int, t.Kind == schema.Year:
		return parquet.Int(64)
	case t.Kind == schema.Decimal && t.Precision <= int64Digits:
		return parquet.Decimal(t.Scale, t.Precision, parquet.Int64Type)
	case t.Kind == schema.Decimal:
		return parquet.Decimal(t.Scale, t.Precision, parquet.FixedLenByteArrayType(decimalBytes(t)))
	case t.Kind == schema.Float:
		return parquet.Leaf(parquet.DoubleType)
	case t.Kind == schema.Binary:
		return parquet.Leaf(parquet.ByteArrayType)
	case t.Kind == schema.Date:
		return parquet.Date()
	case t.Kind == schema.DateTime, t.Kind == schema.Timestamp:
		return parquet.TimestampAdjusted(parquet.Microsecond, t.Kind == schema.Timestamp)
	case t.Kind == schema.JSON:
		return parquet.JSON()
	}
	return parquet.String()
}

func decimalBytes(t *schema.Type) int {
	if t.Precision <= 38 {
		return 16
	}
	return 28
}

func (e *parquetEncoder) add(row []codec.Value) error {
	for i, position := range e.table.Visible {
		var value parquet.Value
		defined := 0
		if column, v := &e.table.Columns[position], &row[position]; !v.Null {
			value = e.valueOf(&column.Type, v)
			if column.Nullable {
				defined = 1
			}
		}
		e.batch[i] = append(e.batch[i], value.Level(0, defined, i))
	}
	e.inBatch += sizeOf(row)
	if e.inBatch < batchBytes {
		return nil
	}
	return e.flush()
}

func (e *parquetEncoder) valueOf(t *schema.Type, v *codec.Value) parquet.Value {
	start := len(e.text)
	switch t.Kind {
	case schema.Int, schema.Year, schema.DateTime, schema.Timestamp:
		return parquet.Int64Value(v.Int)
	case schema.Date:
		return parquet.Int32Value(int32(v.Int))
	case schema.Float:
		return parquet.DoubleValue(v.Float())
	case schema.Decimal:
		if t.Precision <= int64Digits {
			return parquet.Int64Value(v.Int)
		}
		size, scaled := decimalBytes(t), v.Scaled()
		if scaled.Sign() < 0 { // two's complement
			scaled.Add(scaled, new(big.Int).Lsh(big.NewInt(1), uint(8*size)))
		}
		return parquet.FixedLenByteArrayValue(scaled.FillBytes(make([]byte, size)))
	case schema.Binary:
		e.text = append(e.text, v.Bytes...)
	default:
		e.text = appendValue(e.text, t, v)
	}
	return parquet.ByteArrayValue(e.text[start:])
}

func (e *parquetEncoder) flush() error {
	for i, column := range e.writer.ColumnWriters() {
		if _, err := column.WriteRowValues(e.batch[i]); err != nil {
			return err
		}
		e.batch[i] = e.batch[i][:0]
	}
	e.text, e.inGroup, e.inBatch = e.text[:0], e.inGroup+e.inBatch, 0
	if e.inGroup < groupBytes {
		return nil
	}
	e.inGroup = 0
	return e.writer.Flush()
}

func (e *parquetEncoder) Close() error {
	if err := e.flush(); err != nil {
		return err
	}
	return e.writer.Close()
}
