package pushdown

const (
	// A short constant costs about as much as its place in the statement, which is counted already.
	shortConstant = 256
	// mostLongConstants bounds the bytes of the others, since each mention of a variable is copied to every node.
	mostLongConstants = 2 << 20
)

// Room is shared by the expressions that travel in one request. Once it is full, no more of them do.
type Room struct{ taken int }

func (r *Room) isFull() bool { return r.taken > mostLongConstants }

// admit counts the constants of a part that has just been described.
func (r *Room) admit(e Expr, ok bool) (Expr, bool) {
	if e.Value != nil && len(e.Value.Bytes) > shortConstant {
		r.taken += len(e.Value.Bytes)
	}
	for _, arg := range e.Args {
		r.admit(arg, ok)
	}
	return e, ok && !r.isFull()
}
