# Run as root, commands left a signer that could not start

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** After `accept-lost-votes` or `keys encrypt`, the service's user was denied its own files.
- **Cause:** Both made files as their caller.
- **Fix:** Commands that write in a node's folders refuse another user. A key that is replaced keeps its owner.
- **Test:** `TestRootLeavesNoFileThatTheNodesUserCannotOpen`.
- **Cost:** None.
