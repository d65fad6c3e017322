# A seizure from a pocket told neither its home nor its payee

tills-3. Found by a model that tested e266838b and wrote none of the code.

**How it showed.** The home's last webhook about 500.00 USD was `hold.sent`.

**Cause.** A seizure does not carry the pocket's terms.

**Fix.** `Client.Blocks` finds them in the pocket's history, and both ends get `hold.seized`. To remember pockets in the notifier's folder would have missed those from before its start. If every gateway has lost the pocket's holds, neither end is told.

**Test.** `TestBothEndsOfAPocketHearOfASeizureFromIt`.
