# A lying gateway could take back the base work in a client's token

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A client that held `0000000000000009-ff` was sent `0000000000000009-00001`, and kept the lesser work. An honest gateway could then show it an older base tip than it had seen.

**The cause.** The Go and TypeScript clients compare work by its length first, and took any number of leading zeros for well formed.

**The fix.** They ignore a token with more zeros before its work than the one that marks it.

**The test.** `TestATokenThatIsPaddedWithZerosTakesNoWorkBack`, and its twin in `vectors.test.ts`.

**What it cost.** Nothing. No honest gateway sends such a token.
