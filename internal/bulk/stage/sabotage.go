//go:build testhooks

package stage

import (
	"bytes"
	"errors"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// damages spoil an entry in ways that leave a well-formed file with a good
// hash, so that only the verifier can tell. They may change their arguments.
var damages = map[string]func(set setFunc, key, value []byte, version mvcc.Timestamp) error{
	"damage-drop": func(setFunc, []byte, []byte, mvcc.Timestamp) error { return nil },
	"damage-double": func(set setFunc, key, value []byte, version mvcc.Timestamp) error {
		return errors.Join(set(mvcc.AppendVersion(key, version), value), set(mvcc.AppendVersion(key, version-1), value))
	},
	"damage-alter": func(set setFunc, key, value []byte, version mvcc.Timestamp) error {
		return set(mvcc.AppendVersion(append(key, '!'), version), value)
	},
	"damage-wrong-row": func(set setFunc, key, value []byte, version mvcc.Timestamp) error {
		// The primary key ends the payload or, if there is none, the key.
		if len(value) > 1 {
			value[len(value)-1] ^= 1
		} else {
			key[len(key)-1] = 0
		}
		return set(mvcc.AppendVersion(key, version), value)
	},
}

// sabotage damages the first entry of a file, if a hook of damages is set: in
// secondary indexes or, while "damage-rows" is set too, in the rows.
func (f *files) sabotage(set setFunc) setFunc {
	if (f.index.ID == schema.PrimaryID) != testhook.On("damage-rows") {
		return set
	}
	for name, damage := range damages {
		if !testhook.On(name) {
			continue
		}
		done := false
		return func(key, value []byte) error {
			if done {
				return set(key, value)
			}
			done = true
			userKey, version := mvcc.Decode(key)
			return damage(set, bytes.Clone(userKey), bytes.Clone(value), version)
		}
	}
	return set
}
