# Nothing warned of a gateway with no opening balances

- **Found by** models that tested the operators' tools, and wrote none of them.
- **How it showed:** A gateway that was rebuilt without a whole `balances.bin` passed the doctor in silence, and called every opening balance unavailable.
- **Cause:** Only a request looked for the file.
- **Fix:** The doctor and the log name a file that is missing, cut short or another network's. The doctor still exits with 0, since the file is optional, no answer is wrong without it, and the founders' CSV makes it again.
- **Test:** `TestAGatewayWarnsUntilItHasTheOpeningBalances`.
- **Cost:** None.
