package console

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyGetAndHeadAreServed(t *testing.T) {
	s := New("node", "test", "secret")
	s.Started(func(context.Context) error { return nil })
	for method, want := range map[string]int{"GET": 200, "HEAD": 200, "OPTIONS": 405, "POST": 405} {
		request, answer := httptest.NewRequestWithContext(t.Context(), method, "/readyz", nil), httptest.NewRecorder()
		request.SetBasicAuth(User, "secret")
		s.ServeHTTP(answer, request)
		require.Equal(t, want, answer.Code, method)
	}
}
