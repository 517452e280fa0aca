package meta

import "google.golang.org/protobuf/encoding/protowire"

// storedPair is what the checks need of an mvccpb.KeyValue.
type storedPair struct {
	Key, Value         []byte
	ModRevision, Lease int64
}

// The numbers of those fields.
const keyField, modRevisionField, valueField, leaseField = 1, 3, 5, 6

// viewPair leaves the key and the value in the record. Nothing is served while a restart's checks read the whole
// catalog, and proto.Unmarshal would copy it each time.
func viewPair(record []byte) (pair storedPair, _ error) {
	for len(record) > 0 {
		field, kind, size := protowire.ConsumeField(record)
		if size < 0 {
			return pair, protowire.ParseError(size)
		}
		_, _, tag := protowire.ConsumeTag(record)
		var text []byte
		var number uint64
		switch kind {
		case protowire.BytesType:
			text, _ = protowire.ConsumeBytes(record[tag:])
		case protowire.VarintType:
			number, _ = protowire.ConsumeVarint(record[tag:])
		default:
		}
		switch record = record[size:]; field {
		case keyField:
			pair.Key = text
		case valueField:
			pair.Value = text
		case modRevisionField:
			pair.ModRevision = int64(number)
		case leaseField:
			pair.Lease = int64(number)
		}
	}
	return pair, nil
}
