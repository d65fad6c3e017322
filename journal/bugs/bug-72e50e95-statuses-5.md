# `quillway status` reported an outage while payments worked

- **Found by** a model that tested the gateways' statuses and the clocks, and wrote none of them.
- **How it showed:** Gateways and most signers had lost the base node, and it said that too few signers vouch.
- **Cause:** The fix of chain-3 added a reason for a stale status, and the reply did not name it.
- **Fix:** The status has `base_lags` whenever it is stale though the gateway is current. The command and the explorer then name the base chain.
- **Test:** `TestTheStatusTellsALostBaseNodeFromAnOutageOfSigners`.
- **Cost:** None.
