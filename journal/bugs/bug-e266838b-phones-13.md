# A change of keys to the address of zeros stuck the money for good

phones-13, found by a model that tested e266838b and wrote none of the code.

**How it showed.** It was confirmed with no question, and nobody could sign afterwards.

**Cause.** Drafting refused only a policy's address in place of a key.

**Fix.** `Policy.CheckKeys`, and `canSign` in TypeScript, refuse a key that is no point or is of small order. New policies, key orders and a sponsor's check of an approval all use it, in place of two separate checks. The rules are frozen and still take such a policy, and one that exists can still be given in hex.

**Test.** `TestNoPolicyOrChangeIsDraftedWithAKeyThatCannotSign`.
