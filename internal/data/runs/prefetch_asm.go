//go:build amd64 || arm64

package runs

// prefetch asks for the first and last cache lines of an entry and one between
// them. Unlike a load it does not wait for them, and Go has no function for it.
//
//go:noescape
func prefetch(entry *byte, size int)
