package peer

import (
	"crypto/tls"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/tallyport/quillway/ledger"
)

// versions are those of the protocol between peers that a release speaks.
type versions struct{ oldest, newest int }

// spoken is this release's. One that changes a frame raises newest, and goes on speaking the version before to the peers that
// agree on that, so that nodes can be upgraded one at a time.
var spoken = versions{oldest: 5, newest: 5}

// passVersion names the protocol inside a pass. It never rises, since a pass is shown before a version is agreed.
const passVersion = 5

func protocolName(version int, chainID ledger.Hash) string {
	return fmt.Sprintf("quillway/%d/%x", version, chainID[:])
}

// names lists every version that there has been, newest first, so TLS agrees on the newest that both ends know. Those that
// are no longer spoken are offered too, since only a finished handshake shows which peer has which version.
func (v versions) names(chainID ledger.Hash) (names []string) {
	for version := v.newest; version > 0; version-- {
		names = append(names, protocolName(version, chainID))
	}
	return names
}

// A card is what a node says of itself in its certificate's name. It has the form of a URL's query, so that a later release can add to it.
type card struct {
	release string
	oldest  int
}

func (c card) String() string {
	return url.Values{"release": {fmt.Sprintf("%.128s", c.release)}, "oldest": {strconv.Itoa(c.oldest)}}.Encode()
}

// cardOf leaves at zero whatever the peer does not say, or says badly.
func cardOf(state tls.ConnectionState) card {
	fields, _ := url.ParseQuery(state.PeerCertificates[0].Subject.CommonName)
	oldest, _ := strconv.Atoi(fields.Get("oldest"))
	return card{release: fields.Get("release"), oldest: oldest}
}

// A VersionError says that a peer has proved its key and its chain, but speaks no version that this node does.
type VersionError struct {
	ours   versions
	agreed int
	theirs card
}

func (e *VersionError) Error() string {
	release := "an earlier release"
	if e.theirs.release != "" {
		release = fmt.Sprintf("release %.128q", e.theirs.release)
	}
	if e.agreed < e.ours.oldest {
		return fmt.Sprintf("it runs %s, which speaks quillway/%d, and this node needs quillway/%d: upgrade that peer", release, e.agreed, e.ours.oldest)
	}
	return fmt.Sprintf("it runs %s, which needs quillway/%d, and this node speaks quillway/%d: upgrade this node", release, e.theirs.oldest, e.agreed)
}

// checkVersion takes a connection whose protocol is one of this identity's names.
func (id *identity) checkVersion(state tls.ConnectionState) error {
	agreed, theirs := id.versions.newest-slices.Index(id.tls.NextProtos, state.NegotiatedProtocol), cardOf(state)
	if agreed < max(id.versions.oldest, theirs.oldest) {
		return &VersionError{id.versions, agreed, theirs}
	}
	return nil
}
