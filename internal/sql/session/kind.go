package session

// Kind is how a statement relates to the session's transaction.
type Kind int

const (
	// Joins runs once, inside the open transaction if there is one.
	Joins Kind = iota
	// Reads and Writes are tried again if they are transactions of their own.
	Reads
	Writes
	// Steers and Sets take no snapshot unless they read a table. Sets assigns all its variables when it ends, or none.
	Steers
	Sets
	// Ends leaves no transaction open, whatever its outcome.
	Ends
	// Maintains and Defines commit the open transaction first. Defines changes data, outside any transaction.
	Maintains
	Defines
	// Apart is Defines for a statement that nobody expects to commit. It is refused wherever that would matter.
	Apart
)

// CommitsFirst reports whether the statement implies a COMMIT.
func (k Kind) CommitsFirst() bool { return k == Maintains || k == Defines || k == Apart }

// NeedsView reports whether the statement always looks at the catalog.
func (k Kind) NeedsView() bool { return k != Steers && k != Sets && k != Ends }

// ChangesData reports whether the statement may write.
func (k Kind) ChangesData() bool { return k == Writes || k == Defines || k == Apart }
