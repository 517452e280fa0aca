//go:build !linux

package wire

func (s *socket) expectCalls() {}
