package parquet

import (
	"cmp"
	"errors"
	"fmt"
	"unsafe"

	"bulkhead/internal/bulk/format/weight"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	meta "github.com/parquet-go/parquet-go/format"
)

const maxThriftDepth = 32

// decodeThrift decodes the struct at the start of data, and returns its length. A footer's lists go on its meter.
func decodeThrift(data []byte, into any, meter *weight.Meter) (length int, err error) {
	defer catch(&err)
	r := &boundedThrift{thriftReader: new(thrift.CompactProtocol).NewReaderFromBytes(data).(thriftReader), room: len(data), open: []int32{1}, meter: meter}
	err = thrift.NewDecoder(r).Decode(into)
	return r.BytesRead(), cmp.Or(r.refusal, err)
}

// catch turns into an error the panic with which parquet-go meets some damaged input.
func catch(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%v", cause)
	}
}

type thriftReader interface {
	thrift.Reader
	Discard(n int) (int, error)
}

// boundedThrift refuses lists that the data has no room for, before they are
// allocated, and nesting that would overflow the stack.
type boundedThrift struct {
	thriftReader
	room int
	// open counts, for each level, the structs that have yet to end.
	open []int32
	// meter may be nil, and refusal is its error. Part is the id of the outermost struct's field that is being read.
	meter   *weight.Meter
	refusal error
	part    int16
}

var errThriftShape = errors.New("it has a shape that Parquet never uses")

func (r *boundedThrift) enter(structs int32) error {
	if r.open = append(r.open, structs); len(r.open) > maxThriftDepth {
		return errThriftShape
	}
	return nil
}

func (r *boundedThrift) ReadField() (thrift.Field, error) {
	field, err := r.thriftReader.ReadField()
	if len(r.open) == 1 && field.Delta {
		r.part += field.ID
	} else if len(r.open) == 1 {
		r.part = field.ID
	}
	switch last := len(r.open) - 1; {
	case err != nil:
	case field.Type == thrift.STRUCT:
		err = r.enter(1)
	case field.Type == thrift.MAP, field.Type == thrift.SET:
		err = errThriftShape
	case field.Type == thrift.STOP:
		if r.open[last]--; r.open[last] == 0 {
			r.open = r.open[:last]
		}
	}
	return field, err
}

func (r *boundedThrift) ReadList() (thrift.List, error) {
	const smallestStruct = 4
	list, err := r.thriftReader.ReadList()
	if err != nil || list.Size == 0 {
		return list, err
	}
	r.room -= int(list.Size)
	switch list.Type {
	case thrift.STRUCT:
		r.room -= (smallestStruct - 1) * int(list.Size)
		err = r.enter(list.Size)
	case thrift.LIST, thrift.SET, thrift.MAP:
		err = errThriftShape
	default:
	}
	if r.room < 0 {
		err = errors.New("a list is longer than the data")
	} else if r.meter != nil && err == nil {
		r.refusal = r.meter.Add(int64(list.Size) * r.weightOfElement())
	}
	return list, cmp.Or(err, r.refusal)
}

// weightOfElement is for the list of a footer that has just begun. Deeper ones than a row group's columns are skipped.
func (r *boundedThrift) weightOfElement() int64 {
	const schemaPart, deepestKept = 2, 3
	switch {
	case r.part == schemaPart:
		return int64(unsafe.Sizeof(meta.SchemaElement{}) + unsafe.Sizeof(node{}))
	case len(r.open) <= deepestKept:
		return int64(unsafe.Sizeof(columnChunk{}))
	}
	return 0
}
