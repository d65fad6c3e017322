# A corrected ref let an account's webhooks overtake each other

- **Found by** a model that tried to break the fixes, and wrote none of them.
- **How it showed:** A ref was corrected while the endpoint was down. Once it was back, it got the later deposit first.
- **Cause:** The fix of [keeping-1](bug-72e50e95-keeping-1.md) gave each ref a line of its own, even at one url.
- **Fix:** A webhook waits while another line of its account has an older one for the same url. One line for both refs would be simpler, but either's url can be mended later, and then a dead one would hold up the other.
- **Test:** `TestOneEndpointGetsAnAccountsWebhooksInOrderWhateverTheirRefs`.
- **Cost:** Up to a second where the ref changes in a backlog.
