# A list that was cut after its first address erased that account's ref

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** The next deposit went to the default endpoint, with no ref.
- **Cause:** What was left looked like a whole list of bare addresses.
- **Fix:** A bare address with no line end is added if it is new, and replaces no listing. Refusing it would break scripts that pipe in one address.
- **Test:** `TestAListThatEndsAfterItsFirstAddressErasesNoRef`.
- **Cost:** To clear a ref, end the line. A new account whose row is so cut still gets no ref.
