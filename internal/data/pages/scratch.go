package pages

import "slices"

// scratch lends slices until it is reset. Once large enough it allocates no more.
type scratch[T any] struct{ buffer []T }

// take returns n elements, which hold anything.
func (s *scratch[T]) take(n int) []T {
	if cap(s.buffer)-len(s.buffer) < n {
		s.buffer = make([]T, 0, 2*cap(s.buffer)+n)
	}
	return extend(&s.buffer, n)
}

func (s *scratch[T]) reset() { s.buffer = s.buffer[:0] }

// extend lengthens s, and returns the n new elements, which hold anything.
func extend[T any](s *[]T, n int) []T {
	start := len(*s)
	*s = slices.Grow(*s, n)[:start+n]
	return (*s)[start : start+n : start+n]
}
