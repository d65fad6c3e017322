# A listed gateway with no key file made a new key in silence

- **Found by** a model that tested the operators' tools, and wrote none of it.
- **How it showed:** A keeper was restored without `node.key`. It ran as a stranger and its doctor passed, while signers waited for the keeper.
- **Cause:** A gateway made any key that was missing.
- **Fix:** It refuses to start, as the other roles do. To compare its address with the settings would miss a gateway that is listed by another name, or with no address.
- **Test:** `TestAGatewayWhoseKeyIsMissingDoesNotStartUnderANewOne`.
- **Cost:** A gateway that relied on that now needs `quillway init gateway` first.
