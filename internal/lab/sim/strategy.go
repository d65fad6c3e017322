package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Strategy is all that the adversary does. It is made of general moves, and knows no attack: each
// kind of thing that the adversary can say has an audience, and rules change those audiences or say
// the thing once, at a chosen time after something happens.
type Strategy struct {
	Audiences  map[channel]group `json:"audiences"`             // at the start
	HoldBack   millis            `json:"hold_back"`             // its blocks leave out transfers younger than this
	Postdate   millis            `json:"postdate"`              // its blocks are dated this far ahead, or back
	SinglesOut bool              `json:"singles_out,omitempty"` // they leave out only one gateway's transfers, wherever those come from
	Rules      []rule            `json:"rules"`
}

// rule makes a move some time after a cue. The same cue coming again restarts the wait.
type rule struct {
	On     cue       `json:"on"`
	After  millis    `json:"after"`
	If     condition `json:"if"`
	From   millis    `json:"from,omitempty"` // the rule sleeps until this time of the run
	Say    channel   `json:"say"`
	To     group     `json:"to"`
	Among  mood      `json:"among"`
	Keep   bool      `json:"keep,omitempty"`   // the audience stays, where otherwise the thing is said once
	Amount millis    `json:"amount,omitempty"` // for sayHoldBack and sayPostdate
}

type millis int

func millisOf(d time.Duration) millis { return millis(d.Milliseconds()) }

func (m millis) duration() time.Duration { return time.Duration(m) * time.Millisecond }

// channel is a kind of thing that the adversary can say or do.
type channel uint8

const (
	sayHeartbeat    channel = iota // of its acting producer
	sayProposal                    // its one proposal for this turn and height
	sayBody                        // the transfers of the blocks that it has proposed
	sayVotes                       // its signers repeat the votes of honest ones
	sayPledged                     // every certificate of this step that it can make
	sayLocked                      // likewise
	saySigned                      // likewise
	sayOwnMandate                  // the highest that it can make for a producer of its own
	sayAnyMandate                  // the highest that it can make
	sayNextMandate                 // the lowest
	sayHandOff                     // its signers repeat the readies of honest ones for a hand-off
	sayElection                    // and for an election
	sayResignation                 // of its acting producer
	sayRival                       // another new block for this turn and height
	sayRefusal                     // its signers claim to be locked against the proposal
	sayComplaint                   // its listed gateway complains of the turn
	hangUpProducers                // its producers close their links
	hangUpSigners                  // its signers do
	mineNow                        // the next base block comes early; with Keep, the adversary does not bid for it
	sayHoldBack                    // sets Strategy.HoldBack
	sayPostdate                    // sets Strategy.Postdate
	channels
)

// cue is something that the adversary sees happen, at any node.
type cue uint8

const (
	onTurn         cue = iota // a turn opens
	onBlock                   // a block is signed
	onTurnOrBlock             // either
	onProposal                // a block is proposed, by anyone
	onComplaint               // the first honest signer finds cause
	onManyComplain            // those with cause come to 40% of weight
	onBaseBlock               // a base block is mined
	onOwnMandate              // it can make a new mandate for a producer of its own
	onAnyMandate              // it can make a new mandate
	onCertificate             // it can make a new certificate of a step
	onPreviousRule            // the rule before this one makes its move
	onStart                   // the run begins
	cues
)

// condition must hold when a rule's time comes.
type condition uint8

const (
	always        condition = iota
	ifLeading               // one of its producers is acting
	ifFollowing             // an honest one is
	ifElection              // the base tip is above the turn
	ifNoElection            // it is not
	ifFirstBlock            // the turn has had no block
	ifLaterBlock            // it has
	ifHostileHeir           // the next attempt is its own
	conditions
)

// mood narrows a rule's audience by what the nodes think of the turn.
type mood uint8

const (
	anyMood mood = iota
	content
	complaining
	moods
)

var (
	channelNames = strings.Fields(`heartbeat proposal body votes pledged locked signed own-mandate any-mandate next-mandate
		hand-off election resignation rival refusal complaint producers-hang-up signers-hang-up base-block hold-back postdate`)
	cueNames = strings.Fields(`turn block turn-or-block proposal complaint many-complain base-block own-mandate any-mandate
		certificate previous-rule start`)
	conditionNames = strings.Fields("always leading following election no-election first-block later-block hostile-heir")
	moodNames      = strings.Fields("all content complaining")
)

func (c channel) MarshalText() ([]byte, error)   { return []byte(channelNames[c]), nil }
func (c cue) MarshalText() ([]byte, error)       { return []byte(cueNames[c]), nil }
func (c condition) MarshalText() ([]byte, error) { return []byte(conditionNames[c]), nil }
func (m mood) MarshalText() ([]byte, error)      { return []byte(moodNames[m]), nil }

func (c *channel) UnmarshalText(text []byte) error   { return parseName(c, channelNames, text) }
func (c *cue) UnmarshalText(text []byte) error       { return parseName(c, cueNames, text) }
func (c *condition) UnmarshalText(text []byte) error { return parseName(c, conditionNames, text) }
func (m *mood) UnmarshalText(text []byte) error      { return parseName(m, moodNames, text) }

func parseName[T ~uint8](into *T, names []string, text []byte) error {
	i := slices.Index(names, string(text))
	if i < 0 {
		return fmt.Errorf("%q is not one of %s", text, strings.Join(names, ", "))
	}
	*into = T(i)
	return nil
}
