# A gateway could make `status` and `send` display "confirmed"

**Found by** a reviewer of commit 59b8f94.

**How it showed.** A gateway's `waiting_for` had a carriage return and two escapes. It erased "pending", and wrote the usual line of success.

**Cause.** The commands printed a gateway's reasons, alarms and errors as they came.

**Fix.** Control characters are replaced in all that `show` prints, and in the final error. A gateway's words are also kept to one line, so they cannot begin one of their own.

**Test.** `TestTheWallet/lets_no_gateway_write_on_the_terminal`. It cost nothing.
