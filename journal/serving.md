# Serving more wallets from each gateway

**The problem.** Real wallets pay one at a time, wait for a proof, and read four times as often. At 82e19f7 a gateway spent about 120 µs on each such request, where a socket's read and write take about 11.

**What changed.** A proven read no longer passes through Huma, a queue or a check of its own proof. No proof passes through the JSON encoder, and a client may take it as bytes.
