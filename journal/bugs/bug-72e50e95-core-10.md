# In calm, a confirmed payment was `pending` again

**Found by** a model that tested the core, and wrote none of it.

**How it showed.** One gateway said `confirmed`, and the same bytes went at once to another with no token. In 8 of 2,608 tries it said `pending`, with no mark.

**Cause.** A submission waited only for over 30% of the weight to say that they had no later block. They could have signed one, and lack just its certificate.

**Fix.** With no token, `pending` waits until a quorum has vouched since the request came, as a look-up does. If none does, the payment is still taken, and the reply is marked `Quillway-Stale`.

**Test.** `TestAPaymentIsPendingOnlyOnceAQuorumHasVouchedSinceItCame`.

**Cost.** Such a reply waits for a round trip to 70% of the weight in place of 30%, and at most 1.5 s as before. The payment itself goes on at once.
