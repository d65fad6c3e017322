package api_test

import (
	"encoding/json"
	"fmt"

	"github.com/tallyport/quillway/client/api"
)

// In a batch, each transfer has either a status or a code that says why it was refused.
func ExampleBatchReply() {
	const body = `{"results": [{"status": "confirmed", "height": 12}, {"code": "fee_too_low", "retry": true, "needed": "5"}]}`
	var reply api.BatchReply
	if err := json.Unmarshal([]byte(body), &reply); err != nil {
		panic(err)
	}
	for _, result := range reply.Results {
		if result.Code == "" {
			fmt.Println(result.Status, "in block", result.Height)
		} else {
			fmt.Println(result.Code, "needs", result.Needed, "and may succeed later:", result.Retryable())
		}
	}
	// Output:
	// confirmed in block 12
	// fee_too_low needs 5 and may succeed later: true
}

// Keep one token, however many requests are under way, and send it as the header Quillway-Seen.
func ExampleNewer() {
	var token string
	for _, fromAReply := range []string{"000000000000000c-28", "000000000000000b-2a"} {
		token = api.Newer(token, fromAReply)
	}
	fmt.Println(token)
	// Output: 000000000000000c-2a
}
