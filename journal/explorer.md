# The explorer

**Problem.** Someone who has never read the protocol should see that a reorg takes base blocks and tenures away, and that
it takes no fast block.

**Columns, not time.** An axis of time was ruled out on paper. A winning fork's blocks arrive in one instant, so they would
pile up at the right, far from the blocks that they replace; and ten-minute base blocks would put 300 fast blocks between
each pair. With a column for each base height, the two forks lie one above the other, and the adopting tenure is always
just to the right of what it adopts. The price is that a pause has no width, so a hand-off is labelled with its length.
It was looked at with 10 and with 150 fast blocks to a base block, and with two reorgs over the same heights.

**State, not events.** The page could have kept a model up to date from the event stream. It reads status, base blocks and
tenures afresh instead, and an event only tells it when. A page opened after a reorg then tells the same story as one that
watched it, and a lost event costs a second. It costs the gateway four small requests for each reading.

**No framework.** There may be no build step, and the usual template libraries for that case write markup from strings,
for which the content security policy would need an exception. `dom.js` builds elements and patches them in about 60 lines.
To check the policy, the function that shows names and memos was changed to assign `innerHTML`: Chromium refused the
assignment, and the browser test failed on both the exception and the report.

**A route was missing.** The only way to a block's transfers was all of them at once, in hex, and their ids would have had
to be hashed in the page, which browsers allow only over HTTPS or on loopback. `GET /v1/blocks/{height}/transfers` pages them.

**What only screenshots showed.** The line of a hand-off ran through the label of an adoption; a tenure of one block was too
narrow to name the adopter; and with 200 skewed weights on a phone, the gaps in the certificate's bar were wider than
the light signers, who vanished. A 7-deep reorg over an earlier fork was labelled 6 deep, because the block that
the two forks shared went to the first that claimed it; the browser test now makes such a pair.

**It stayed green with no quorum.** The badge went by whether the gateway answered, and a notice came only 12 s after the page first saw a
tip. Now one list of troubles feeds the badge, the notices and the title, on a timer of its own. The first tip is dated by its own time against
the gateway's `Date`, so a page opened during an outage says so at once; later ones by when they came, since a producer's clock may lag.
