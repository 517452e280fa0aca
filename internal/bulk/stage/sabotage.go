//go:build testhooks

package stage

import (
	"bytes"
	"errors"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/schema"
)

// damages spoil an entry in ways that leave a well-formed file with a good
// hash, so that only the verifier can tell. They may change their arguments.
var damages = map[string]func(put putFunc, key, payload []byte) error{
	"damage-drop": func(putFunc, []byte, []byte) error { return nil },
	"damage-double": func(put putFunc, key, payload []byte) error {
		return errors.Join(put(key, payload), put(key, payload))
	},
	"damage-alter": func(put putFunc, key, payload []byte) error { return put(append(key, '!'), payload) },
	"damage-wrong-row": func(put putFunc, key, payload []byte) error {
		// The primary key ends the payload or, if there is none, the key.
		if len(payload) > 0 {
			payload[len(payload)-1] ^= 1
		} else {
			key[len(key)-1] = 0
		}
		return put(key, payload)
	},
}

// sabotage damages the first entry of a file, if a hook of damages is set: in
// secondary indexes or, while "damage-rows" is set too, in the rows.
func (f *files) sabotage(put putFunc) putFunc {
	if (f.index.ID == schema.PrimaryID) != testhook.On("damage-rows") {
		return put
	}
	for name, damage := range damages {
		if !testhook.On(name) {
			continue
		}
		done := false
		return func(key, payload []byte) error {
			if done {
				return put(key, payload)
			}
			done = true
			return damage(put, bytes.Clone(key), bytes.Clone(payload))
		}
	}
	return put
}
