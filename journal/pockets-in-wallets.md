# Pockets in the clients and commands

The chain's rules make a pocket safe only if each party signs what it thinks it signs, and acts on the right proof. These are the choices that the clients make for them.

## A refund is left out of `Incoming`

The design had `Incoming` give every credit, and the caller check its kind. But programs written from the released manual credit all that `Incoming` gives, and so do the PostgreSQL receivers. Such a service would book its own money as a deposit. So `Incoming` counts a refund in its proof of the balance, and does not yield it. Statements and webhooks show it under a name of its own.

A take or a leg that pays the payee stays a deposit. A separate webhook type for legs was considered, and dropped: a shop that is paid through an exchange would then never credit the payment. The entry has a `kind` instead.

## An exchange is sent in a call of its own

`Submit` sorts by nonce, cuts batches by weight, and resends only what is pending. Each of those breaks a pair. Rather than teach all three about pairs, `Submit` takes two legs and nothing else, and gives each leg whatever is proven of the other.

The proof of `rejected` had a trap. A transfer that differs from the one that used its nonce only in the fee, under the same tag, counts as paid. A leg's partner was not among the fields compared. So a counterparty who got a second, worse exchange signed with the same first leg would have had the good one reported as paid. No leg now stands for another.

## The free option is refused, not just shown

An offline signer sees "expires after block 90,000", and cannot tell 30 seconds from a month. So `order sign` proves the height for an exchange, and refuses more than 15 blocks and 5 of lag. An offline signer names the last block with `--until`. A payment's expiry adds the proof's age by the clock, so that it is not born expired; an exchange's does not, since an old proof must only shorten it.

## Terms come from history

The commands keep no file of a pocket's terms. Every hold and take carries them, and the address is their hash, so one page of any gateway's history gives them with no trust. The hex of the terms serves where history has a hole.

## A first hold's fee

It depends on whether the pocket has had a hold, which the signed bytes do not say. To guess after a restart would either overpay by two reserves or leave the hold stuck. So a wallet reads the pocket again before it replaces a hold at a higher fee. If every gateway denies a used pocket, the network gets two reserves again, within the wallet's limit, and the gateways get nothing.

## Listing pockets after a freeze

History alone would let a gateway hide the one hold that matters. The list comes from the account's statement, whose nonces show any omission. It is read after the freeze is confirmed, so it delays no freeze, and no later hold is possible. It gets 30 s, and an account with a longer statement is named for `pocket list`.

## Times

Three runs on a devnet with one signer and 2 s blocks, on four cores of a busy machine:

| Step | Time |
|---|---|
| One hold | 2.0 s, which is one block |
| 5,000 holds in new pockets | 3.9 to 4.0 s; as many payments take 1.8 to 1.9 s. One run that proved 64 pockets at a time, and not 512, took 6.0 s. |
| `Pockets`, with one and with 5,000 | 8 to 9 ms; 0.81 to 0.87 s |
| `freeze` of 5,000 accounts that have each paid once | 4 s, and then 3 s to look for pockets |
