# An open explorer stayed green after its gateway had lost its base node

**Found by** a tester of the connectors, in a real browser.

**How it showed.** A minute after the loss the badge was green, and a final payment was shown as confirmed and waiting for a base block.

**Cause.** The page ignored `base_lags` in the status.

**Fix.** Every page now says that the gateway is behind the base chain.

**Test.** `TestTheExplorerSaysThatItsGatewayLagsBehindTheBaseChain`.
