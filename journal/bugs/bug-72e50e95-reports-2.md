# Money left a watched account with no webhook

- **Found by** a model that tested the reports, and wrote none of them.
- **How it showed:** A payment to itself with a fee of 5,000 MXN was not told, nor was a freeze that cost the freezer 20.20 MXN.
- **Cause:** `Block.Activity` gave the sender no type for those.
- **Fix:** They are `fee.paid`, with an amount of 0, and `freezer.acted`. What a producer earns comes with no transfer, and is still only in statements, as `--help` now says.
- **Test:** `TestAllThatLeavesAnAccountIsInItsActivity`.
- **Cost:** Two more types of webhook.
