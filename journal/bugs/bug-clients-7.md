# `send` said that it had signed nothing, and the payments were made later

**Found by** a reviewer of commit 59b8f94.

**How it showed.** The disk filled while a payout was written down, and `send` exited with 1. The whole lines stayed in the store, and the next payment sent them. A script that trusted the status had paid them another way.

**Cause.** The wallet's error warned in words only, so no caller could tell it from the others.

**Fix.** It is now `ErrMayBeStored` in Go and `MayBeStoredError` in TypeScript, and the command exits with 2: still possible.

**Test.** `TestTheWallet/exits_with_1_only_if_nothing_will_be_paid`, and the tests of a store that fails in both clients. It cost nothing.
