# Two refs with half an emoji were one ref in TypeScript

- **Found by** a model that tested e266838b and wrote none of the code (phones-5).
- **How it showed:** Both payments were `confirmed`, and one was made.
- **Cause:** UTF-8 spells every lone surrogate as U+FFFD.
- **Fix:** A ref, a new memo and a refund's name are refused if they have one. The error says how to name a payment that was made under such a text.
- **Test:** retries.test.ts.
