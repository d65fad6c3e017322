package codec_test

import (
	"errors"
	"fmt"

	"github.com/tallyport/quillway/ledger/codec"
)

type vote struct {
	Height uint64
	Yes    bool
}

// Code both writes and reads a vote, so the two cannot disagree.
func (v *vote) Code(c *codec.Codec) {
	c.U64(&v.Height)
	c.Bool(&v.Yes)
}

func Example() {
	data := codec.Encode(&vote{Height: 258, Yes: true})
	var read vote
	err := codec.Decode(data, &read)
	fmt.Printf("%x %+v %v\n", data, read, err)

	err = codec.Decode(append(data, 0), &read)
	fmt.Println("a byte too many is refused:", errors.Is(err, codec.ErrMalformed))
	// Output:
	// 000000000000010201 {Height:258 Yes:true} <nil>
	// a byte too many is refused: true
}
