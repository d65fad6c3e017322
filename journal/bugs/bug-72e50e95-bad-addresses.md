# A member could be given an address that nobody can dial

- **Found by** a model that tested recent changes, and wrote none of them.
- **How it showed:** `--address` took `a b:1`, and the port `00`.
- **Cause:** The host was only checked to be there, and the port was compared as text.
- **Fix:** The host must be one machine's IP address or a well-formed name, and the port's number must not be 0. `init`, `genesis` and proposals share the check. Which blocks are valid does not change.
- **Test:** `TestAnAddressNeedsAHostAndAPortThatCanBeDialled`.
- **Cost:** None.
