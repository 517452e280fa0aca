package model

import "slices"

// inputs lists what a game's statements were sent to read. One that failed counts too, since it may have left a note.
type inputs struct{ list[input] }

// input names a batch, or a table whose rows were to go into another.
type input struct {
	name string
	by   *step
}

// wasRead reports whether another step can have read a batch or table before one took effect. in may be nil.
func (in *inputs) wasRead(name string, before *step) bool {
	return in != nil && slices.ContainsFunc(in.all(), func(other input) bool {
		return other.name == name && other.by != before && (before.outcome == unknown || other.by.sent <= before.ended)
	})
}
