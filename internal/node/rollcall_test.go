package node

import (
	"testing"

	"github.com/tallyport/quillway/internal/tenure"
	"github.com/tallyport/quillway/ledger/codec"
)

func FuzzCondition(f *testing.F) {
	f.Add(codec.Encode(&Condition{Phase: tenure.Active}))
	f.Add(codec.Encode(&Condition{Phase: tenure.Active + 1}))
	f.Fuzz(func(_ *testing.T, reply []byte) {
		if condition := new(Condition); codec.Decode(reply, condition) == nil {
			_ = condition.Phase.String()
		}
	})
}
