# An order that was drafted again on a refounded network was paid twice

- **Found by** a model that tested the wallets, and wrote none of them.
- **How it showed:** Its `submit` timed out, but it was paid. On the next network the same machine drafted an equal order with no word.
- **Cause:** The fix of [shops-16](bug-72e50e95-shops-16.md) read only the present network's notes.
- **Fix:** A draft also reads the account's notes on every other network, of any age and nonce. `--nonce` passes each note once and for all. The note itself stays, since its network may be live. A devnet asks nothing.
- **Test:** `TestAnOrderThatMayBePaidIsNotDraftedAgainOnARefoundedNetwork`.
- **Cost:** An order that was left unfinished on a trial network needs `--nonce` once.
