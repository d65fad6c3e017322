# `--as` refused a link that lacked an address in one currency

keys-14, found by a model that tested e266838b and wrote none of the code.

**How it showed.** `receipt ID --as me` failed on a network with two currencies.

**Cause.** The name was resolved in every currency, and the first failure ended the command.

**Fix.** A link with no address in one currency is passed over there.

**Test.** `TestOnAPrivateNetworkAChangeOfKeysIsSeenAnchoredAndItsLinkReads`.
