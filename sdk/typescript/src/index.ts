// The TypeScript client of a Quillway network, for Node and browsers. It takes no gateway's word for
// anything that can be proven. docs/wallets is the guide.

export type * as api from "./api.js";
export { CursorError, type Movement } from "./audit.js";
export { type BaseChain, type DatedBlock, baseHeaders, baseNode, checkpoints } from "./base.js";
export { type Book, BookBehindError, type BookEntry, type Checkpoint, mergeCheckpoints } from "./book.js";
export { Client, type ClientConfig, type HistoryQuery, type IncomingOptions, type ReadOptions } from "./client.js";
export { fromHex, InvalidError, toHex } from "./codec.js";
export type { Currency } from "./currency.js";
export type { Deadline } from "./deadline.js";
export type { Leg, OrderTerms, TradeOptions } from "./draft.js";
export type { Event, Subscription } from "./events.js";
export { isNotFound, NeedsPassError, ProblemError, UnknownAccountError, UnreachableError } from "./errors.js";
export { type GatewayConfig, type Stale } from "./gateways.js";
export { newerToken } from "./tokens.js";
export { Genesis, type GenesisFile } from "./genesis.js";
export type { PocketAccount } from "./holds.js";
export { type Cursor, HoleError, NoChainIdError, NoOpeningError, OmissionError, OtherChainError } from "./incoming.js";
export { KeyOrder, type KeyOrderFile } from "./keyorder.js";
export { parseAddress, PrivateKey, type Signer, toAddress, webCryptoSigner } from "./keys.js";
export { ConflictError, RetiredError, type SignerCache, UnknownRulesError, type VerifierConfig } from "./lineage.js";
export { Link, LinkExpiredError, type LinkTerms } from "./link.js";
export { Order, type OrderFile } from "./order.js";
export { type FundsClaim, type Outcome, reached, type SendOptions, type Status } from "./outcome.js";
export type { Owner } from "./owner.js";
export type { Reader } from "./passes.js";
export { createPasskey, type NewPasskeyOptions, openPasskey, type PasskeyOptions } from "./passkey.js";
export type { PayoutTerms } from "./pay/payout.js";
export { Payout, type PayoutFile, type PayoutRow } from "./payout.js";
export { Pocket } from "./pocket.js";
export { currencyOf, isPocket, Policy } from "./policy.js";
export { type KeyOrderTerms, KEYS_CHANGED, type ProvenKeys, type Role } from "./presentkeys.js";
export { Approval, type KeyChange } from "./rekey.js";
export { type Claim, namedRef, NO_REF } from "./ref.js";
export { refundedId, type RefundTerms, RefundTooLargeError } from "./refund.js";
export type { Period, Statement, StatementOptions } from "./statement.js";
export type { Settings } from "./settings.js";
export { browserSignerCache, BrowserStore, MemoryStore, type Signed, type Store } from "./store.js";
export {
  BelowReserveError,
  BlockedError,
  FeeAboveLimitError,
  FrozenError,
  FundsInUseError,
  InsufficientFundsError,
  NotAllowedError,
  NotOpenedError,
  PocketStateError,
  ReceiverFrozenError,
  WrongKeysError,
} from "./terms.js";
export { Trade, type TradeFile } from "./trade.js";
export { type Body, newTag, type Terms, Transfer, type TransferKind } from "./transfer.js";
export {
  type Account,
  BeforeCurrenciesError,
  checkBase,
  type Paid,
  type Receipt,
  Verifier,
  verifyReceipt,
} from "./verifier.js";
export { EarlierOpenError, MayBeStoredError, NoStoreError } from "./legacy/wallet.js";
export type { CloseReason } from "./pay/cancel.js";
export { isRefusal } from "./pay/refusal.js";
export type { RefOutcome } from "./pay/send.js";
export {
  ForeignStoreError,
  type Hold,
  InvalidPaymentError,
  NoRefsError,
  type Payment,
  RefReusedError,
  type Rekey,
  StoreBehindError,
} from "./payment.js";
export { Wallet } from "./wallet.js";
export { onlyFields } from "./fields.js";
