# A link for pesos was shown in dollars

`send LINK --from name@USD --dry-run` said that a link for 7.00 MXN "asks for 7.00 USD", and exited with 0. It formatted the amount in the payer's currency. The payment itself was refused, so no money moved. With `--json` a dry run printed nothing.

The command now refuses at once, in the link's own currency, and a dry run has JSON. Go and TypeScript give a link's amount with no currency, so they had no such fault. `TestTheGuideToBillingWorks` checks both.
