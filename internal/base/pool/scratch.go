package pool

// Scratch lends slices until it is reset. Once large enough it allocates no more. Its zero value is ready.
type Scratch[T any] struct{ buffer []T }

// Take returns n elements, which hold anything.
func (s *Scratch[T]) Take(n int) []T {
	if cap(s.buffer)-len(s.buffer) < n {
		s.buffer = make([]T, 0, 2*cap(s.buffer)+n)
	}
	at := len(s.buffer)
	s.buffer = s.buffer[:at+n]
	return s.buffer[at : at+n : at+n]
}

// Reset takes all back.
func (s *Scratch[T]) Reset() { s.buffer = s.buffer[:0] }
