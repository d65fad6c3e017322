package clienttest_test

import (
	"context"
	"fmt"

	"github.com/tallyport/quillway/client"
	"github.com/tallyport/quillway/client/api"
	"github.com/tallyport/quillway/client/clienttest"
	"github.com/tallyport/quillway/ledger"
)

// A test can have a gateway lie, and see that the wallet goes on to an honest one.
func ExampleEditing() {
	network, account := clienttest.New(nil), ledger.KeyOf(ledger.DevKey(1))
	liar := network.Gateway(clienttest.Editing(account.String(), func(reply *api.Account) { reply.Balance, reply.Proof = 7, "" }))
	honest := network.Gateway(nil)

	c, err := client.New(client.Config{Gateways: []string{liar.URL, honest.URL}, Genesis: network.Genesis, HTTP: network.HTTP()})
	if err != nil {
		panic(err)
	}
	proven, err := c.Account(context.Background(), account)
	fmt.Println(proven.Balance, err, len(liar.Heard()), len(honest.Heard())) // each is also asked for its newest block
	// Output: 1000000 <nil> 2 2
}
