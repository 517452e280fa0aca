package parquet

import (
	"encoding/json"
	"math/big"
)

// RangeIndex is a column of evenly spaced integers, which pandas keeps only in the footer.
type RangeIndex struct {
	Name              string
	Start, Stop, Step int64
}

// RangeIndex returns the file's, if it has one with a name.
func (f *File) RangeIndex() (RangeIndex, bool) {
	var pandas struct {
		// A second one shows that the index is not one range, and any more are left undecoded.
		Indexes [2]*struct {
			Kind string
			RangeIndex
		} `json:"index_columns"`
	}
	// An index that is stored as a column is listed by its name, which does not decode.
	err := json.Unmarshal([]byte(f.writer.properties["pandas"]), &pandas)
	if err != nil || pandas.Indexes[0] == nil || pandas.Indexes[1] != nil || pandas.Indexes[0].Kind != "range" {
		return RangeIndex{}, false
	}
	return pandas.Indexes[0].RangeIndex, pandas.Indexes[0].Name != ""
}

// Fits reports whether the range has a value for each row and no more. Each part of a partitioned frame has the whole frame's.
func (f *File) Fits(index RangeIndex) bool {
	within := func(row int64) bool {
		value := big.NewInt(row)
		value.Add(value.Mul(value, big.NewInt(index.Step)), big.NewInt(index.Start))
		return value.Cmp(big.NewInt(index.Stop))*big.NewInt(index.Step).Sign() < 0
	}
	rows := f.Rows()
	return rows == 0 || within(rows-1) && !within(rows)
}
