package metarpc

import (
	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/wire"
)

const (
	// AskHealth is the name of the call by which a node says how it is.
	AskHealth = "health.ask"
	// RelayHealth has a meta make that call for a node that is cut off from the named ones.
	RelayHealth = wire.Method[[]string, map[string]cbor.RawMessage]("meta.relay-health")
)
