package history

// # The file
//
// A history is JSON Lines, compressed with Zstandard if its name ends in `.zst`. A request is written when its client stops
// waiting, so lines are not in the order of time. Times are Unix microseconds from a clock that never goes back. Hashes,
// keys and transfers are hex, balances are decimal strings, and a field that is zero or empty is left out.
//
//	{"op":"transfer","due_us":1799076000012500,"done_us":1799076002051300,"client":"17","id":"9c…","transfer":"01…","tries":[
//	  {"via":0,"sent_us":1799076000013000,"at_us":1799076000013400,"code":"overloaded","retry":true},
//	  {"via":1,"sent_us":1799076001013100,"at_us":1799076002051300,"status":"confirmed","height":12,"hash":"5e…"}]}
//
// Every line has `op` and `due_us`. `client` names who asked, within this file: a client sends back the newest token it was
// given, and a line with no client was sent without one.
//
//   - `start`. Is: the first line. Has: `run`: `version` (1), `chain_id`, `gateways`, `seed`, `measure_from_us`, `wallets`.
//   - `transfer`. Is: a submission that waits. Has: `id`, `transfer`, `group`, `rival`, `tries`; with the shipped client,
//     `requests`, `surveys` and `bytes`.
//   - `resend`. Is: the same bytes again, not waiting. Has: `id`, `transfer`, `tries`.
//   - `read`. Is: `GET /v1/accounts/{address}`. Has: `account`, `tries`.
//   - `lookup`. Is: `GET /v1/transfers/{id}`. Has: `id`, `wait_ms` if it waits, `tries`.
//   - `status`. Is: `GET /v1/status`; with no client, only when it changed. Has: `tries`.
//   - `junk`. Is: a request that no gateway should act on. Has: `kind`, `id` if it has one, `tries`.
//   - `stream`. Is: a subscriber connected. Has: `stream`: `via`, `accounts`, `last_event_id`.
//   - `event`. Is: it received an event, at `due_us`. Has: `kind`, `id` of a transfer, `event` (an answer); after `final`,
//     in `tries`, the same gateway's status.
//   - `fault`. Is: a fault of a trace began, at `done_us`. Has: `kind`, `fault`, `error` if it could not.
//   - `end`. Is: the last line; `due_us` is when sending ended.
//
// A try is one request to one gateway: `via` (an index into `gateways`), `sent_us`, `at_us`, and an answer. A try that was
// sent after another's `at_us`, by the same client, carried that one's token. A record keeps its first 31 tries and its
// last.
//
// An answer is either a `code` with `retry`, or what the reply said: `status`, `height`, `hash` (of the block at that
// height), `depth`, `balance`, `nonce`, `anchored_height`, `final_height`, `base_height`, `base_hash`, `cut_off`. The codes
// are the gateway's, and three more: `broken` (the connection failed, or the reply made no sense), `timeout`, and `shed` (a
// read or junk that the load had no room for). With `--proofs`, `proof` is `checked`, `unchecked`, `missing` or `false`.
// After the last two, a transfer's further tries ask for its receipt.
