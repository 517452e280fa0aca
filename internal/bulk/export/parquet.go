package export

import (
	"io"
	"math/big"

	"github.com/klauspost/compress/s2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

const (
	// groupBytes of values end a row group, which the library holds in memory.
	groupBytes = 16 << 20
	// Memory is about the most that a Writer takes, unless its rows are very long.
	Memory = groupBytes + 8<<20
	// int64Digits is the precision up to which a DECIMAL is an INT64.
	int64Digits = 18
)

var parquetCodecs = map[string]compress.Codec{
	"none": &parquet.Uncompressed, "snappy": quickSnappy{&parquet.Snappy}, "gzip": &parquet.Gzip, "zstd": &parquet.Zstd,
}

// quickSnappy uses the fast encoder. The library's own looks harder for matches: see journal/backups.md.
type quickSnappy struct{ compress.Codec }

func (quickSnappy) Encode(dst, src []byte) ([]byte, error) {
	return s2.EncodeSnappy(dst[:cap(dst)], src), nil
}

type parquetEncoder struct {
	table  *schema.Table
	writer *parquet.GenericWriter[any]
	// values are one column's for the library, and text has the bytes of those that had to be spelled.
	values  []parquet.Value
	text    []byte
	inGroup int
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
	return &parquetEncoder{table: table, writer: writer}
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

func (e *parquetEncoder) add(vectors []codec.Vector, n int, _ bool) error {
	for i, writer := range e.writer.ColumnWriters() {
		column, vector := &e.table.Columns[e.table.Visible[i]], &vectors[i]
		values := e.valuesOf(&column.Type, vector, n)
		for row := 0; row < n && column.Nullable; row++ {
			if vector.IsNull(row) {
				values[row] = parquet.NullValue()
			} else {
				values[row] = values[row].Level(0, 1, i)
			}
		}
		if _, err := writer.WriteRowValues(values); err != nil {
			return err
		}
	}
	e.inGroup += sizeOf(vectors)
	if e.inGroup < groupBytes {
		return nil
	}
	e.inGroup = 0
	return e.writer.Flush()
}

// valuesOf leaves anything in the places of NULLs.
func (e *parquetEncoder) valuesOf(t *schema.Type, vector *codec.Vector, n int) []parquet.Value {
	values := columns.Resize(&e.values, n)
	e.text = e.text[:0]
	switch {
	case isInt64(t):
		for row := range values {
			values[row] = parquet.Int64Value(vector.Ints[row])
		}
	case (t.Kind == schema.Text || t.Kind == schema.Binary || t.Kind == schema.JSON) && len(vector.Cells) > 0:
		for row := range values {
			values[row] = parquet.ByteArrayValue(vector.Cells[row].In(vector.Text))
		}
	default:
		for row := range values {
			if value := vector.Value(row); !value.Null {
				values[row] = e.valueOf(t, &value)
			}
		}
	}
	return values
}

func isInt64(t *schema.Type) bool {
	switch t.Kind {
	case schema.Int, schema.Year, schema.DateTime, schema.Timestamp:
		return true
	default:
		return t.Kind == schema.Decimal && t.Precision <= int64Digits
	}
}

func (e *parquetEncoder) valueOf(t *schema.Type, v *codec.Value) parquet.Value {
	start := len(e.text)
	switch t.Kind {
	case schema.Date:
		return parquet.Int32Value(int32(v.Int))
	case schema.Float:
		return parquet.DoubleValue(v.Float())
	case schema.Decimal:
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

func (e *parquetEncoder) Close() error { return e.writer.Close() }
