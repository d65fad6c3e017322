# A gateway said `behind` for a final receipt

- **How it showed:** on a busy machine, the drill `archive-gap` was told that a gateway "has not yet seen all that you have", for a final receipt and with no token.
- **Cause:** a look-up by id first waited until the gateway showed every block on its own chain. That wait gives up at once if the gateway seems left behind: it is cut off, or the height is two above its own after a pause. Neither asked whose blocks those were, and a window of heights commits several together after a stall. Which of the two it was, or whether the second of waiting ran out, the logs do not say.
- **Fix:** a look-up first searches what is shown, and waits only if the transfer is not there. A gateway is never left behind by blocks that it has.
- **Tests:** `TestAFinalReceiptDoesNotWaitForNewBlocksToBeShown`, `TestAGatewayIsNotLeftBehindByBlocksThatItHas`.
