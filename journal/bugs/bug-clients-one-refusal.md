# One liar's refusal ended a read while the honest gateway was busy

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** One gateway said `not_found` to everything, and the other said `overloaded` for ten seconds. `Settings`, `Signers` and `StatementFrom` each returned the liar's refusal at once.

**Cause.** A refusal is final after one round in which no gateway gave a good reply. That suits a look-up of something that may not exist. The settings, the signers and a block below a proven one do exist.

**Fix.** In Go and TypeScript those reads now take a refusal only from every gateway.

**Test.** `TestOneLiarsRefusalIsNoAnswerWhileTheHonestGatewayIsBusy`, and its twin in `omissions.test.ts`.

**Cost.** With one gateway dead, a statement from a cursor beyond the chain waits for its deadline, where it failed at once.

**Two that are no bugs.**

- A payment below the reserve is still refused if no gateway that answered knows its receiver. Nothing can prove that an account does not exist, and a dead gateway must not hold up that refusal. Nothing is signed, and the error now says what it rests on.
- A liar that claims to have passed a hole among the wanted blocks makes `Incoming` say `ErrOmission`, and not `HoleError`. That is true: it did leave something out, and no payment is passed over.
  `OnError` names it alone, and without it the call gives the `HoleError`. `TestALiarThatClaimsToHavePassedAWantedHoleIsNamedAndCanBeLeftOut` shows both.
