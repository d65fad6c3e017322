# A master was made from a passkey that could never leave its device

public-3, found by a model that tested e266838b and wrote none of the code.

**How it showed.** `createPasskey` returned a key from an authenticator that does not sync.

**Cause.** It never read the flag that says whether a passkey can be backed up.

**Fix.** It refuses such a passkey, unless the caller gives `deviceBound`.

**Test.** "is approved by a passkey, as the guide says", in TypeScript's `keys.test.ts`.
