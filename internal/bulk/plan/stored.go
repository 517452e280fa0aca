package plan

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
)

const formatVersion = 2

// Decode reads a plan that the catalog kept.
func Decode(encoded []byte) (*Plan, error) {
	p := new(Plan)
	if err := wire.UnmarshalStrict(encoded, p); err != nil {
		return nil, err
	}
	if p.Format != formatVersion {
		return nil, fault.New(fault.Unsupported, "the job's plan has format %d, and this release reads %d", p.Format, formatVersion)
	}
	return p, nil
}
