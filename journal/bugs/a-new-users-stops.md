# Five stops that a new user met

| What happened | Fix | Test |
|---|---|---|
| TypeScript's `submit` of 4,000 co-signed transfers stopped the process for 18 s, with a deadline of 1 s. | After 15 ms it checks by WebCrypto, 32 at a time, inside the deadline. Sending all to WebCrypto would add a thread's hop to every lone payment. | `fields.test.ts` |
| With 250 ms blocks an exchange expired in under 4 s. | It lasts 30 s, and at least 15 blocks, by the proven interval. | `TestAnExchangeLastsThirtySeconds…` |
| A node refused a key of mode 440, which Kubernetes gives a Secret. | It takes a key that it reads through one of its groups and cannot write. Mode 640 on the user's own key is still refused. | `TestAKeyThatIsMounted…` |
| The remittance guide failed for a new customer, who cannot pay her first pocket's reserves from what she has just bought. | The guide picks up less, and states the cost. | The guide's own run |
| A founder needs a second currency's addresses before any network knows its code. | The guide names `issuer@1`, and so does the error once there is a genesis. | |

Promise E35 said that `order sign` "refuses an exchange that lasts over 15 blocks". The limit is now the longer of that and 30 s, which is the same at the default interval.
